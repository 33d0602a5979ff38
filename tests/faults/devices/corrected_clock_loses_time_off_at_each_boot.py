"""A truck with a hardware clock was an hour fast, and was set right by hand. Later it gets a schedule, and is off for 20 s.

Its hardware clock timed that, so the date must not move. Instead it loses the time off, up to an hour at every boot.
`--control` never has a fast clock.
"""

import ctypes
import os
import threading
import time

from rigs.base import private_mounts
from rigs.rollouts import CONTROL, clock, done, link, must, need, not_before, publish, start, stop, until
from rigs.schedules import policy, status


def boot():
    """Programs that start from now on see a new boot id, and an uptime of a second."""
    open("boot_id", "w").write(os.urandom(16).hex() + "\n")
    need(ctypes.CDLL(None).unshare(0x80) == 0, "no time namespace")
    with open("/proc/self/timens_offsets", "w") as file:
        file.write(f"{time.CLOCK_BOOTTIME} {1 - int(time.clock_gettime(time.CLOCK_BOOTTIME))} 0")


def tick():
    while True:
        with open(RTC + "/next", "w") as file:
            file.write(f"{int(time.time()) + error_s}\n")
        os.rename(RTC + "/next", RTC + "/since_epoch"), time.sleep(0.1)


def daemon(**env):
    time.sleep(0.3)
    process = start(f"device run t --trust iss/trust.json {link(0)}", **env)
    need(until(lambda: status("t", **env).get("daemon") == "running", 60), "the truck did not start")
    return process


def late_s():
    return time.time() + policy("t")["rollout"]["due_in_s"] - date


private_mounts(), boot()
need(os.system("mount --bind boot_id /proc/sys/kernel/random/boot_id && mount -t tmpfs class /sys/class") == 0, "no stand-in for a machine")
RTC, error_s = "/sys/class/rtc/rtc0", 0 if CONTROL else 3600
os.makedirs(RTC), threading.Thread(target=tick, daemon=True).start()
must("issuer init iss --stamp-bits 8"), must("device init t --trust iss/trust.json")
stop(daemon(**clock(error_s)))
error_s, date = 0, int(time.time()) + 7200
truck = daemon()
publish("iss", "policy", "general"), publish("iss", "policy", "scheduled", not_before(date))
must("issuer export iss parcel"), must("device import t parcel")
before = late_s()
stop(truck), time.sleep(20)
boot(), daemon()
lost = late_s() - before
done(lost < 10, f"the truck was off for 20 s, and its date has moved by {lost:.0f} s")
