"""Right: each configured peer is tried, at each of its addresses. A truck names one gateway by its address, in case DNS is out, and
both gateways by a name that has two addresses. The first gateway goes off, and a revocation must come from the second. In the control the
truck has the name alone. With CASE=moved it has two names that start at one address, and the second name then moves to the second gateway.
Usage: second_name_for_a_gateway_is_ignored.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.wires import (
    BIN,
    CONTROL,
    device,
    done,
    fleet,
    has,
    issuer,
    need,
    procs,
    publish,
    run,
    status,
    stop,
    until,
)

WAIT_S = int(os.environ.get("WAIT", "130"))
IS_MOVED = os.environ.get("CASE") == "moved"


def write(name, text):
    with open(name, "w") as file:
        file.write(text)


write("host.conf", "multi on\n")
write("nsswitch.conf", "hosts: files\n")
if IS_MOVED:
    write("hosts", f"127.0.0.2 gw1.test\n127.0.0.{4 if CONTROL else 2} gw2.test\n")
    peers = "peer=gw1.test:7402&peer=gw2.test:7402"
else:
    write("hosts", "127.0.0.2 gateways.test\n127.0.0.3 gateways.test\n")
    peers = "peer=gateways.test:7402" + ("" if CONTROL else "&peer=127.0.0.2:7402")
fleet()
publish("revocations", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
first = device("gw1", "udp://127.0.0.2:7402?peer=127.0.0.1:7400")
run("device init truck --trust trust.json")
# The truck has a mount namespace of its own, which ends with it.
OWN_NAMES = 'for f in hosts host.conf nsswitch.conf; do mount --bind $f /etc/$f || exit; done; exec "$@"'
line = [BIN, "device", "run", "truck", "--trust", "trust.json", "--link", f"udp://0.0.0.0:0?{peers}"]
procs.append(subprocess.Popen(["unshare", "-m", "sh", "-c", OWN_NAMES, "sh", *line], stderr=subprocess.DEVNULL))
need(until(lambda: has("truck", "revocations", b"deny 1\n"), 30), "the first release did not arrive")
device("gw2", "udp://127.0.0.3:7402?peer=127.0.0.1:7400")
stop(first)
if IS_MOVED:
    write("hosts", "127.0.0.2 gw1.test\n127.0.0.3 gw2.test\n")
    # Any change to the network has the names looked up at once, which saves five minutes.
    subprocess.run(["ip", "address", "add", "10.77.0.9/32", "dev", "lo"], check=True)
publish("revocations", b"deny 1\ndeny 2\n", "--urgent")
need(until(lambda: has("gw2", "revocations", b"deny 1\ndeny 2\n"), 30), "the second gateway lacks the revocation")
arrived = until(lambda: has("truck", "revocations", b"deny 1\ndeny 2\n"), WAIT_S)
seen = status("truck")
done(
    arrived,
    f"the revocation {'arrived' if arrived else f'had not arrived after {WAIT_S} s'}; the truck says "
    f"{seen['classes']['revocations']['state']}, link problem: {seen['transports'][0]['problem']}; "
    f"the second gateway has {status('gw2')['transports'][0]['peers'] - 1} guest(s)",
)
