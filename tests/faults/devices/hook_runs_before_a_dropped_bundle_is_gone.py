"""A hook has a program load `active/CLASS` again, as the manual's does. The daemon restarts without that class, and the disk stalls for
8 s as it removes the file. Right: the hook's last run finds the bundle gone. With --control a reload drops the class, on the same disk.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, issuer, must, need, publish, read, start, status, stop, until
from rigs.verdicts import verdict

link, hook = [issuer()().split()[1]], """rev=sh -c 'cat "$DRIFTCAST_FILE" >loading; mv loading loaded'"""
settings = lambda *classes: {"data": "t", "trust": "iss/trust.json", "link": link, "hook": [hook], "class": classes}
publish("allow 17")
publish("north", "maps")
configure("t.toml", **settings("rev", "maps"))
must("device init --config t.toml")
truck = start("device run --config t.toml")
need(until(lambda: read("loaded") == b"allow 17" and verdict() == 0, 30), "the hook did not run")
stop(truck)
configure("t.toml", **settings("maps", *["rev"] * CONTROL))
stall = "strace -D -f -qq --seccomp-bpf -o trace -P t/active/rev -e trace=/^unlink -e inject=/^unlink:delay_enter=8s"
truck = start("device run --config t.toml", pre=stall.split())
need(until(lambda: status()["daemon"] == "running", 60), "the daemon did not start")
if CONTROL:
    reload(truck, "t.toml", **settings("maps"))
need(until(lambda: active() is None, 40), "the bundle was not removed")
until(lambda: not read("loaded"), 30)
done(not read("loaded"), f"the bundle is gone, and the program has {read('loaded')}; --max-age exits with {verdict()}")
