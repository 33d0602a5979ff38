"""Right: an interface that goes away is picked up when it appears again. A truck listens to a beam on an IPv4 group with
`direction=receive`, and leaves the choice of interface to the routing table. Its receiver is unplugged for 3 s and comes back with the same
name, address and route. A revocation must then arrive. The control never unplugs it. A second truck, started afterwards, shows that the beam works.
Usage: replugged_multicast_listener_stays_deaf.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.wires import (
    BIN,
    CONTROL,
    device,
    done,
    fleet,
    has,
    need,
    procs,
    publish,
    status,
    until,
)

WAIT_S = int(os.environ.get("WAIT", "40"))
interfaces = subprocess.run(["ip", "-o", "link", "show", "up"], capture_output=True, check=True).stdout.splitlines()
need(len(interfaces) == 1, "it needs a network namespace of its own")
sky = subprocess.Popen(["unshare", "-n", "sleep", "3600"])
procs.append(sky)
need(until(lambda: os.readlink(f"/proc/{sky.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10), "no second namespace")
IN_SKY = ["nsenter", "-t", str(sky.pid), "-n"]


def ip(line, where=()):
    need(subprocess.run([*where, "ip", *line.split()], check=False).returncode == 0, f"ip {line}")


def plug():
    ip(f"link add sat0 type veth peer name up0 netns {sky.pid}")
    for name, address, where in (("up0", "10.77.0.1/24", IN_SKY), ("sat0", "10.77.0.2/24", ())):
        ip(f"address add {address} dev {name}", where)
        ip(f"link set {name} up", where)
    ip("route add default via 10.77.0.1")


plug()
fleet()
publish("revocations", b"deny 1\n")
beam = "multicast://239.77.0.1:7400?interface=up0&direction=send&rate=64kbit"
procs.append(subprocess.Popen([*IN_SKY, BIN, "issuer", "run", "iss", "--link", beam], stderr=subprocess.DEVNULL))
LINK = "multicast://239.77.0.1:7400?direction=receive"
device("truck", LINK)
need(until(lambda: has("truck", "revocations", b"deny 1\n"), 30), "the first release did not arrive")
if not CONTROL:
    ip("link delete sat0")
    time.sleep(3)
    plug()
time.sleep(3)
publish("revocations", b"deny 1\ndeny 2\n", "--urgent")
arrived = until(lambda: has("truck", "revocations", b"deny 1\ndeny 2\n"), WAIT_S)
seen = status("truck")
device("witness", LINK)
need(until(lambda: has("witness", "revocations", b"deny 1\ndeny 2\n"), 30), "a new listener does not hear the beam either")
link = seen["transports"][0]
done(
    arrived,
    f"the revocation {'arrived' if arrived else f'had not arrived after {WAIT_S} s'}; the truck says "
    f"{seen['classes']['revocations']['state']}, link up: {link['up']}, problem: {link['problem']}; a new listener got it",
)
