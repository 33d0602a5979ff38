"""Two gateways share a name. The first one's disk fills up, and four revocations of 1 kB follow. It passes on the first, and then only
statements and fresh heartbeats.
Right: its truck has each revocation within ten minutes, from either gateway. In the control the disk has room.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.disks import start, tmpfs, up
from rigs.gateways import guests, name_gateways, ready
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, until

WAIT_S = int(os.environ.get("WAIT", "600"))
bundle = os.urandom(60_000)
name_gateways("127.0.0.4", "127.0.0.5")
tmpfs("disk", "8m")
fleet()
publish("rev", bundle)
issuer("udp://127.0.0.1:7400")
run("device init disk/gw1 --trust trust.json")
start("device run disk/gw1 --trust trust.json --api 127.0.0.1:7401 --link udp://127.0.0.4:7402 --link udp://127.0.0.1:0?peer=127.0.0.1:7400")
up("disk/gw1")
device("truck", "udp://0.0.0.0:0?peer=gateways.test:7402")
need(until(lambda: has("truck", "rev", bundle), 60), "the first release did not arrive")
device("gw2", "udp://127.0.0.5:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
time.sleep(5)
if not CONTROL:
    subprocess.run("cat /dev/zero > disk/logs", shell=True, stderr=subprocess.DEVNULL)
for number in range(1, 5):
    bundle += os.urandom(1_000)
    publish("rev", bundle, "--urgent")
    need(until(lambda: has("gw2", "rev", bundle), 60), "the second gateway lacks the revocation")
    if not until(lambda: has("truck", "rev", bundle), WAIT_S):
        seen = status("truck")
        done(
            False,
            f"revocation {number} had not arrived after {WAIT_S} s; the truck says {seen['classes']['rev']['state']}, link problem "
            f"{seen['transports'][0]['problem']}; its gateway's /ready is {ready()}; the second gateway has {guests('gw2')} guest(s)",
        )
    time.sleep(3)
done(True, "all four revocations arrived")
