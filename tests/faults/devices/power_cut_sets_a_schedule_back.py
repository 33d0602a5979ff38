"""A truck with no hardware clock and no link waits for a date. After a minute its power is cut, and it boots at once.

It may be late by the time that it was off. Instead it also loses the minute for which it ran, and would lose up to half an
hour at each cut. `--control` stops it with SIGTERM before the boot.
"""

import ctypes
import os
import time

from rigs.base import private_mounts
from rigs.rollouts import CONTROL, done, link, must, need, not_before, publish, start, stop, until
from rigs.schedules import policy, status


def boot():
    """Programs that start from now on see a new boot id, and an uptime of a second."""
    open("boot_id", "w").write(os.urandom(16).hex() + "\n")
    need(ctypes.CDLL(None).unshare(0x80) == 0, "no time namespace")
    with open("/proc/self/timens_offsets", "w") as file:
        file.write(f"{time.CLOCK_BOOTTIME} {1 - int(time.clock_gettime(time.CLOCK_BOOTTIME))} 0")


def late_s():
    need(until(lambda: status("t").get("daemon") == "running", 60), "the truck did not start")
    return time.time() + policy("t")["rollout"]["due_in_s"] - date


private_mounts(), boot()
need(os.system("mount --bind boot_id /proc/sys/kernel/random/boot_id && mount -t tmpfs class /sys/class") == 0, "no stand-in for a machine")
must("issuer init iss --stamp-bits 8"), must("device init t --trust iss/trust.json")
date, line = int(time.time()) + 3600, f"device run t --trust iss/trust.json {link(0)}"
truck = start(line)
publish("iss", "policy", "general"), publish("iss", "policy", "scheduled", not_before(date))
must("issuer export iss parcel"), must("device import t parcel")
time.sleep(60)
before, cut = late_s(), time.time()
stop(truck) if CONTROL else (truck.kill(), truck.wait())
boot(), start(line)
lost, off = late_s() - before, time.time() - cut
done(lost < off + 30, f"the truck was off for {off:.0f} s, and its date has moved by {lost:.0f} s")
