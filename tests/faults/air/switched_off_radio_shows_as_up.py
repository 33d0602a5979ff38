"""A radio's interface is switched off with `ip link set down`, as rfkill does. Neither a truck nor a listener can hear or send on it.
Right (L3, C9, and the runbook's "a link that is `down`: bring up its interface"): status, and so `link_up`, shows both links as down.
With --control the interface is deleted instead.
Usage: switched_off_radio_shows_as_up.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import subprocess

from rigs.wires import CONTROL, device, done, fleet, need, status, until


def ip(line):
    need(subprocess.run(["ip", "link", *line.split()]).returncode == 0, line)


def links():
    return {name: [status(name)["transports"][0][key] for key in ("up", "problem")] for name in ("listener", "truck")}


ip("add mast0 type veth peer name radio0")
ip("set mast0 up")
ip("set radio0 up")
fleet()
device("truck", "multicast://[ff02::7400]:7400?interface=radio0")
device("listener", "multicast://[ff02::7400]:7400?interface=radio0&direction=receive")
need(until(lambda: all(link == [True, None] for link in links().values()), 30), "the links did not come up")
ip("del radio0" if CONTROL else "set radio0 down")
done(until(lambda: not any(up for up, _ in links().values()), 15), f"without the radio, `up` and `problem` are {links()}")
