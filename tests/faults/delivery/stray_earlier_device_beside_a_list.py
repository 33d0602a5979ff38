"""A fleet has a list, and some stray devices still run 0.2.0.
Right: on a wire, a beam and a mirror, and from a parcel, they take the other class and show needs_upgrade. They activate no
part of the list, and an idle wire stays quiet. With --control there is no list.
Usage: stray_earlier_device_beside_a_list.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import subprocess
import time

from rigs.wires import CONTROL, done, fleet, has, issuer, need, procs, publish, run, until

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
LINKS = {
    "wired": "udp://127.0.0.1:0?peer=127.0.0.1:7001",
    "beamed": "udp://127.0.0.1:7003?direction=receive",
    "mirrored": "http://127.0.0.1:8080",
}
IDLE_FRAMES = 100


def earlier(line):
    return subprocess.run([EARLIER, *line.split()], capture_output=True, text=True)


def status(name):
    return json.loads(earlier(f"device status {name} --json").stdout)


need(EARLIER, "DRIFTCAST_8E85C00 is not set")
fleet()
publish("maps", b"first")
if not CONTROL:
    run("list init iss cards")
    run("list add iss cards stolen")
run("issuer export iss parcel")
issuer("udp://127.0.0.1:7001", "udp://127.0.0.1:7002?direction=send&rate=100k&peer=127.0.0.1:7003", more="--serve 127.0.0.1:8080")
for name in *LINKS, "carried":
    need(earlier(f"device init {name} --trust iss/trust.json").returncode == 0, "0.2.0 cannot read the trust file")
for name, link in LINKS.items():
    procs.append(subprocess.Popen([EARLIER, "device", "run", name, "--trust", "trust.json", "--link", link], stderr=open(f"{name}.log", "w")))
earlier("device import carried parcel")
has_first = until(lambda: all(has(name, "maps", b"first") for name in [*LINKS, "carried"]), 60)
if not CONTROL:
    run("list add iss cards lost")
publish("maps", b"second", "--urgent")
has_second = until(lambda: all(has(name, "maps", b"second") for name in LINKS), 90)
is_told = CONTROL or until(lambda: all(status(name)["needs_upgrade"] for name in LINKS), 60)
active = {name: os.listdir(f"{name}/active") for name in [*LINKS, "carried"]}
frames = lambda: status("wired")["links"][0]["received_frames"] if status("wired")["links"] else 0
before = frames()
time.sleep(5)
idle = frames() - before
is_right = has_first and has_second and is_told and all(names == ["maps"] for names in active.values()) and idle < IDLE_FRAMES
done(is_right, f"first: {has_first}; second: {has_second}; needs_upgrade: {is_told}; active: {active}; idle frames: {idle}")
