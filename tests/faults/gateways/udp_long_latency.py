"""A two-way 4 kbit/s UDP link with a 10 s round trip, as on NB-NTN, must not cost twice the bytes of one with no delay.
The truck must have its bundle within a minute. `--control` has no delay.

Usage: udp_long_latency.py DRIFTCAST. Exits 0 if the product behaves rightly, and 1 if not.
"""

import atexit
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

BIN = os.path.abspath(sys.argv[1])
W = tempfile.mkdtemp(prefix="out-")
PROCS = []


def cleanup():
    for p in PROCS:
        if p.poll() is None:
            p.kill()
        p.wait()
    if not os.environ.get("KEEP"):
        shutil.rmtree(W, ignore_errors=True)


atexit.register(cleanup)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def dc(*a, exe=None):
    return subprocess.run([exe or BIN, *a], check=True, cwd=W, capture_output=True, text=True).stdout


def spawn(argv, log, ns=None, **k):
    out = open(f"{W}/{log}.log", "ab")
    k.setdefault("stdin", subprocess.DEVNULL)
    PROCS.append(subprocess.Popen((["ip", "netns", "exec", ns] if ns else []) + argv, cwd=W, stdout=out, stderr=out, **k))
    return PROCS[-1]


def fleet():
    dc("issuer", "init", "iss", "--stamp-bits", "8")


def publish(cls, data, *flags):
    open(f"{W}/bundle", "wb").write(data)
    return dc("issuer", "publish", "iss", cls, "bundle", *flags)


def device(name, link, *flags, ns=None, exe=None):
    if not os.path.exists(f"{W}/{name}"):
        dc("device", "init", name, "--trust", "iss/trust.json")
    return spawn([exe or BIN, "device", "run", name, "--trust", "iss/trust.json", "--link", link, *flags], name, ns)


def has(name, cls, data):
    try:
        return open(f"{W}/{name}/active/{cls}", "rb").read() == data
    except OSError:
        return False


def wait(check, limit):
    start = time.monotonic()
    while time.monotonic() - start < limit:
        if check():
            return round(time.monotonic() - start, 2)
        time.sleep(0.02)


fleet()
data = os.urandom(2000)
publish("list", data)
dc("issuer", "export", "iss", "parcel")
billed = {}


def path(port, delay):
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.bind(("127.0.0.1", port))
    queue = []
    billed[port] = 0
    while True:
        if select.select([s], [], [], 0.01)[0]:
            frame, (_, source) = s.recvfrom(65536)
            billed[port] += max(50, len(frame) + 28)
            queue.append((time.monotonic() + delay, frame, 2 * port + 3 - source))
        while queue and queue[0][0] <= time.monotonic():
            _, frame, to = queue.pop(0)
            s.sendto(frame, ("127.0.0.1", to))


for port, delay in ((27480, 0), (27490, 0 if "--control" in sys.argv else 5)):
    threading.Thread(target=path, args=(port, delay), daemon=True).start()
    dc("device", "init", f"h{port}", "--trust", "iss/trust.json")
    dc("device", "import", f"h{port}", "parcel")
    device(f"h{port}", f"udp://127.0.0.1:{port + 1}?rate=4000&mtu=256")
    device(f"t{port}", f"udp://127.0.0.1:{port + 2}?peer=127.0.0.1:{port}&rate=4000&mtu=256")
took = wait(lambda: has("t27490", "list", data), 60)
time.sleep(20)
print(f"2,000 B bundle: {billed[27480]} B billed with no delay, {billed[27490]} B with a 10 s round trip (active after {took} s)")
sys.exit(1 if took is None or billed[27490] > 2 * billed[27480] else 0)
