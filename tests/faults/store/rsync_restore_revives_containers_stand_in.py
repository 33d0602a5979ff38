"""A daemon runs as in a container, with its floor on a card. The card dies, the truck works on, and its data is backed up. A directory of a new
card is then mounted, and a revocation is activated. The data is restored with rsync, and the card is out at the next start.
Right: the revoked bundle is not in active/. In the control the whole new card is mounted. It needs rsync.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import shutil
import subprocess
import time

from rigs.disks import (
    BIN,
    CONTROL,
    active,
    device,
    done,
    fleet,
    issuer,
    mounts,
    must,
    need,
    private_mounts,
    publish,
    stop,
    tmpfs,
    until,
    up,
)


def sh(line):
    need(os.system(line) == 0, line)


def start():
    daemon = device("volume/t", "--floor=floor", before=["unshare", "-m", "sh", "-c", 'mount --bind mnt floor && exec "$0" "$@"'])
    up("volume/t")
    return daemon


def run_until(data):
    daemon = start()
    time.sleep(2)
    publish("rev", data, "--urgent")
    need(until(lambda: active("volume/t", "rev") == data, 130), "no delivery")
    time.sleep(2)
    stop(daemon)


need(shutil.which("rsync"), "no rsync")
private_mounts()
tmpfs("host", "64m")
os.chdir("host")
for name in "card1", "card2":
    tmpfs(name, "16m")
sh("mkdir volume mnt floor card2/driftcast && mount --bind card1 mnt")
mounts.append(os.path.abspath("mnt"))
fleet()
i = issuer()
must("device init volume/t --trust trust.json --floor mnt")
run_until(b"allow 16")
sh("umount mnt")
run_until(b"allow 17")
sh("rsync -a volume/t/ backup/ && mount --bind " + ("card2" if CONTROL else "card2/driftcast") + " mnt")
run_until(b"DENY 17")
stop(i)
sh("rsync -a --delete backup/ volume/t/ && umount " + mounts.pop())
daemon = start()
time.sleep(3)
seen = subprocess.run(["nsenter", "-m", "-w", f"-t{daemon.pid}", BIN, "device", "status", "volume/t", "--json"], capture_output=True).stdout
state = json.loads(seen)["classes"]["rev"]["state"]
done(active("volume/t", "rev") is None, f"active/rev is {active('volume/t', 'rev')}, and its state is {state}")
