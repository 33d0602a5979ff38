"""Two machines each revoke something while they are apart. A gateway has the first revocation, and its truck the second.
Right: `fleet report` does not count the truck as having the first, until a release joins the two. With --control the second
machine knows of the first revocation, so the truck counts at once.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.bucket import CONTROL, active, device, done, init, join, link, log_of, must, need, publish, run, start, until, write
from rigs.rivals import enrol


def counted(release):
    report = json.loads(run("fleet report --json --from http://127.0.0.1:7412").stdout or '{"releases": []}')
    return next(((it["guests"] or {}).get("current") for it in report["releases"] if it["version"] == release["version"]), None)


init()
door = join("B")
publish("A", b"deny 1\n", "--urgent"), must("issuer status B")
apart = "" if CONTROL else "--without-store"
CONTROL or door.cut()
first = publish("B", b"deny 1\ndeny 17\n", f"--urgent {apart}")
must(f"issuer export B B.parcel {apart}")
second = publish("A", b"deny 1\ndeny 18\n", "--urgent")
must("issuer export A A.parcel")
enrol("gateway", "B.parcel"), enrol("truck", "A.parcel")
start(f"device run gateway --trust trust.json {link(7402, 7400)} --api 7412")
device("truck", 7403, 7402)
need(until(lambda: counted(second) == 1, 90), "the truck is not counted")
if counted(first) != int(CONTROL):
    done(False, f"{counted(first)} trucks count as having the first revocation, and the truck has {active('truck')}")
door.heal(), run("issuer status B")
# A publication is refused if the other machine's release may have overlapped it.
joining = "issuer publish A rev --urgent --json " + write(b"deny 1\ndeny 17\ndeny 18\n")
need(until(lambda: len(log_of("A")) > 3 or run(joining).stdout, 60), "the two sides cannot be joined")
both = log_of("A")[-1]
start(f"issuer run A {link(7400)}")
need(until(lambda: counted(both) == 1, 90), "the joining release is not counted")
done(counted(first) == 1, f"with both revocations active, {counted(first)} trucks count as having the first")
