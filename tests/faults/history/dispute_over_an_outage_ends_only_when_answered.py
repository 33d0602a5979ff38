"""Twice, A revokes without the bucket, a truck takes that, and B revokes three times. After the first outage the machines meet, and
B publishes both changes and then once more, with 0.2.0. After the second A is lost for good, and B publishes with --overrule.
Right: each time the truck fails --max-age until that answer and passes afterwards, and a truck of 0.2.0 takes every release.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import itertools

from rigs.bucket import init, join, write
from rigs.offices import BIN, active, done, earlier, last, run

OLD, numbers = earlier("DRIFTCAST_8E85C00"), itertools.count()
doors = {"A": init(), "B": join("B")}


def on(at, line, program=BIN):
    r = run(line, program, **doors[at].env)
    return r if r.returncode in (0, 3) else done(False, f"`{line}` fails: {last(r)}")


def revoke(at, flags="", program=BIN):
    text = f"list {next(numbers)}"
    on(at, f"issuer publish {at} rev {write(text)} --urgent {flags}", program)
    return text


def is_healthy_after(at, text, flags=""):
    on(at, f"issuer export {at} parcel {flags}")
    run("device import new parcel"), run("device import old parcel", OLD)
    if [active(truck, "rev") for truck in ("new", "old")] != [text, text]:
        done(False, f"a truck lacks {text!r}")
    return run("device status new --max-age 1h").returncode == 0


def look():
    """The operators read the status first, so that no publication can seem to overlap the other machine's."""
    for at in "AB":
        run(f"issuer status {at}", BIN, **doors[at].env)


def outage():
    look()
    doors["A"].cut()
    is_healthy_after("A", revoke("A", "--without-store"), "--without-store")
    return is_healthy_after("B", [revoke("B") for _ in range(3)][-1])


on("A", "device init new --trust trust.json"), on("A", "device init old --trust trust.json", OLD)
revoke("A")
seen = [outage()]
doors["A"].heal(), look()
seen.append(is_healthy_after("B", [revoke("B", program=OLD) for _ in range(2)][-1]))
look(), revoke("A")
seen.append(outage())
seen.append(is_healthy_after("B", revoke("B", "--overrule")))
done(seen == [False, True, False, True], f"in each outage and after its answer, the truck is healthy: {seen}")
