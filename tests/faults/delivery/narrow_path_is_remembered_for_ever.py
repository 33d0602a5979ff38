"""Right: frames shrink while a path is narrow, and a release crosses once it is wide again. The fleet has `--mtu 1400`. For 10 s
a router's link carries only 576 bytes, as a backup link may, and the router says so by ICMP. The path is then restored, and the
kernel forgets the narrow one (after 5 s here, not ten minutes). A release of 6 MB must then arrive. In the control the path stays wide.
Usage: narrow_path_is_remembered_for_ever.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.wires import (
    BIN,
    CONTROL,
    done,
    fleet,
    has,
    need,
    procs,
    publish,
    run,
    status,
    until,
)

WAIT_S = int(os.environ.get("WAIT", "60"))


def namespace():
    holder = subprocess.Popen(["unshare", "-n", "sleep", "3600"])
    procs.append(holder)
    need(until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10), "no namespace")
    return holder.pid


def inside(pid):
    return ["nsenter", "-t", str(pid), "-n"]


def sh(pid, script):
    result = subprocess.run([*inside(pid), "sh", "-ec", script], capture_output=True, text=True, check=False)
    need(result.returncode == 0, f"{script}: {result.stderr}")
    return result.stdout


def daemon(pid, line):
    procs.append(subprocess.Popen([*inside(pid), BIN, *line.split()], stderr=subprocess.DEVNULL))


office, router, cab = namespace(), namespace(), namespace()
sh(router, "echo 1 >/proc/sys/net/ipv4/ip_forward")
for net, pid in ((1, office), (2, cab)):
    # IPv6's own address changes would count as a change of network.
    sh(pid, "echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6 || true; echo 5 >/proc/sys/net/ipv4/route/mtu_expires")
    sh(router, f"ip link add r{net} type veth peer name eth0 netns {pid}; ip address add 10.77.{net}.1/24 dev r{net}; ip link set r{net} up")
    sh(pid, f"ip address add 10.77.{net}.2/24 dev eth0; ip link set eth0 up; ip route add default via 10.77.{net}.1")
fleet("--mtu 1400")
first, second = os.urandom(1_000), os.urandom(6_000_000)
publish("maps", first)
daemon(office, "issuer run iss --link udp://0.0.0.0:7402?rate=50Mbit")
for name in ("truck", "witness"):
    run(f"device init {name} --trust trust.json")
daemon(cab, "device run truck --trust trust.json --link udp://0.0.0.0:0?peer=10.77.1.2:7402")
need(until(lambda: has("truck", "maps", first), 30), "the first release did not arrive")
if not CONTROL:
    sh(router, "ip route replace 10.77.2.0/24 dev r2 mtu lock 576")
publish("routes", second, "--urgent")
time.sleep(10)
sh(router, "ip route replace 10.77.2.0/24 dev r2")
need(until(lambda: "mtu" not in sh(office, "ip route get 10.77.2.2"), 30), "the kernel still knows the narrow path")
arrived = until(lambda: has("truck", "routes", second), WAIT_S)
seen = status("truck")
daemon(cab, "device run witness --trust trust.json --link udp://0.0.0.0:0?peer=10.77.1.2:7402")
need(until(lambda: has("witness", "routes", second), 30), "a new truck on the same path does not get it either")
link = seen["transports"][0]
done(
    arrived,
    f"the release {'arrived' if arrived else f'had not arrived {WAIT_S} s after the path was wide again'}; the truck says "
    f"{seen['classes']['routes']['state']}, link problem: {link['problem']}, and sent {link['sent_bytes']} bytes; a new truck got it",
)
