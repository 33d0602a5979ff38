"""A device waits for a date that is a week away. It is copied to another machine, as docs/storage.md says, and adopted there.

That machine has been up for a month. Every clock is right, so the device must go on waiting. Instead it counts the month as
time that has passed, and activates the bundle at once. `--control` moves it to a machine that has just booted.
"""

import ctypes
import os
import time

from rigs.base import private_mounts
from rigs.rollouts import CONTROL, active, copy, done, link, must, need, not_before, publish, start, stop, until
from rigs.schedules import rollout_state, status


def machine(uptime_s):
    """Programs that start from now on see a new boot id, and this uptime."""
    open("boot_id", "w").write(os.urandom(16).hex() + "\n")
    need(ctypes.CDLL(None).unshare(0x80) == 0, "no time namespace")
    with open("/proc/self/timens_offsets", "w") as file:
        file.write(f"{time.CLOCK_BOOTTIME} {uptime_s - int(time.clock_gettime(time.CLOCK_BOOTTIME))} 0")


def daemon(name):
    process = start(f"device run {name} --trust iss/trust.json {link(0)}")
    need(until(lambda: status(name).get("daemon") == "running", 60), "the device did not start")
    return process


private_mounts(), machine(100)
need(os.system("mount --bind boot_id /proc/sys/kernel/random/boot_id") == 0, "no stand-in for a machine")
must("issuer init iss --stamp-bits 8"), must("device init old --trust iss/trust.json")
first = daemon("old")
need(status("old")["clock"] != "synchronised", "this machine has a time service")
publish("iss", "policy", "general"), publish("iss", "policy", "next week", not_before(time.time() + 7 * 86400))
must("issuer export iss parcel"), must("device import old parcel")
need(rollout_state("old") == "scheduled", "the bundle is not scheduled")
stop(first)

machine(1 if CONTROL else 30 * 86400)
copy("old", "new"), copy("old.floor", "new.floor"), must("device adopt new --floor new.floor --never-restored")
daemon("new")
until(lambda: active("new", "policy") != "general", 5)
done(active("new", "policy") == "general", f"a week before the date, the device runs {active('new', 'policy')!r}")
