"""A radio's interface goes and comes back with the same index while the truck's daemon is paused, as when it is lent to another network
namespace. The kernel ends the group's membership with it. The daemon sees the same index and address, keeps its old socket, and hears
nothing from then on, while status shows the link as up with no problem.
Right (L3, D14): the truck joins again and gets the next revocation. With --control the daemon is paused, and the interface stays.
Usage: multicast_stays_deaf_after_its_interface_returns.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import signal
import subprocess
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, procs, publish, status, until

WAIT_S = int(os.environ.get("WAIT_S", "45"))


def sh(line):
    need(subprocess.run(line.split()).returncode == 0, line)


procs.append(other := subprocess.Popen(["unshare", "-n", "sleep", "3600"]))
sh("ip link add mast0 type veth peer name radio0")
sh("ip link set mast0 up")
sh("ip link set radio0 up")
fleet()
publish("rev", b"allow everyone\n")
issuer("multicast://[ff02::7400]:7400?interface=mast0")
truck = device("truck", "multicast://[ff02::7400]:7400?interface=radio0")
need(until(lambda: has("truck", "rev", b"allow everyone\n"), 60), "the first release did not arrive")
truck.send_signal(signal.SIGSTOP)
if not CONTROL:
    sh(f"ip link set radio0 netns {other.pid}")
    sh(f"nsenter -t {other.pid} -n ip link set radio0 netns {os.getpid()}")
    sh("ip link set radio0 up")
time.sleep(5)
truck.send_signal(signal.SIGCONT)
publish("rev", b"deny driver 7 now\n", "--urgent")
ok = until(lambda: has("truck", "rev", b"deny driver 7 now\n"), WAIT_S)
link = status("truck")["transports"][0]
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation after up to {WAIT_S} s; up: {link['up']}, problem: {link['problem']}")
