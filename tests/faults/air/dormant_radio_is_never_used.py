"""A radio's interface is up, has a carrier and passes frames, but its state is DORMANT. Linux shows that for an interface that a
supplicant has put in the dormant mode and has not declared authenticated, as can happen to Wi-Fi that then joins an open mesh by hand.
Right (B12, L3): the truck gets a revocation over it, as c853730 does. With --control the interface has the default mode.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.wires import BIN, CONTROL, device, done, fleet, has, need, procs, publish, status, until

GROUP = "multicast://239.255.74.0:7400?interface="


def sh(line):
    r = subprocess.run(line.split(), capture_output=True, text=True)
    need(r.returncode == 0, f"{line}: {r.stderr}")
    return r.stdout


procs.append(mast := subprocess.Popen(["unshare", "-n", "sleep", "3600"]))
need(until(lambda: os.readlink(f"/proc/{mast.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10), "no second namespace")
at_mast = f"nsenter -t {mast.pid} -n"
sh(f"ip link add radio0 type veth peer name mast0 netns {mast.pid}")
sh(f"ip link set radio0 mode {'default' if CONTROL else 'dormant'}")
for where, name, address in (("", "radio0", "10.74.0.2"), (at_mast, "mast0", "10.74.0.1")):
    sh(f"{where} ip address add {address}/24 dev {name}")
    sh(f"{where} ip link set {name} up")
need(until(lambda: "LOWER_UP" in sh("ip link show radio0"), 10), "the radio has no carrier")
fleet()
publish("rev", b"deny driver 7 now\n", "--urgent")
procs.append(subprocess.Popen([*at_mast.split(), BIN, "issuer", "run", "iss", f"--link={GROUP}mast0"], stderr=subprocess.DEVNULL))
device("truck", GROUP + "radio0")
ok = until(lambda: has("truck", "rev", b"deny driver 7 now\n"), 45)
link = status("truck")["transports"][0]
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation; up: {link['up']}, problem: {link['problem']}")
