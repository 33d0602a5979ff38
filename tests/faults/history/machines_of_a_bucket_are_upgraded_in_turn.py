"""Two machines of 0.2.0 share a bucket, and each runs a daemon. One is upgraded, and then the other. In between both revoke, one fills
a page of the log and stages a bundle, and the other promotes that and rotates the keys.
Right: each revocation reaches a truck of either release, both statuses pass throughout, and every line of the log stays proven.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.bucket import Door
from rigs.conflicts import share_keys
from rigs.offices import BIN, active, done, earlier, key, last, link, must, publish, run, start, stop, until

OLD = earlier("DRIFTCAST_8E85C00")
PORTS, TRUCKS = {"A": 7000, "B": 7001}, {"old": OLD, "new": BIN}
programs, doors, daemons, denied = {"A": OLD, "B": OLD}, {at: Door(at) for at in PORTS}, {}, []


def on(at, line):
    r = run(line, programs[at], **doors[at].env)
    return r if r.returncode == 0 else done(False, f"with {programs}, `{line}` fails: {last(r)}")


def publish_on(at, cls, text, flags=""):
    publish(at, cls, text, flags, how=lambda line, _: on(at, line))


def serve(at):
    daemons[at] = start(f"issuer run {at} {link(PORTS[at])}", programs[at], **doors[at].env)


def upgrade(at):
    stop(daemons[at])
    programs[at] = BIN
    serve(at)


def arrives(cls, text):
    if not until(lambda: all(active(truck, cls) == text for truck in TRUCKS), 60):
        done(False, f"with {programs}, the trucks have {[active(truck, cls) for truck in TRUCKS]} for {text!r}")


def both_revoke():
    for at in PORTS:
        denied.append(str(len(denied)))
        publish_on(at, "rev", text := " ".join(["deny", *denied]), "--urgent")
        arrives("rev", text)
    for at in PORTS:
        on(at, f"issuer status {at}")
        proofs = {json.loads(line)["proof"] for line in on(at, f"issuer log {at} --json").stdout.splitlines()}
        if proofs != {"proven"}:
            done(False, f"with {programs}, the log on {at} has lines that are {proofs}")


on("A", "issuer init A --stamp-bits 8 --state s3://fleet/i")
on("B", f"issuer join B --state s3://fleet/i --trust A/trust.json --key {key('A', 'release')} --key {key('A', 'heartbeat')}")
serve("A"), serve("B")
for truck, program in TRUCKS.items():
    must(f"device init {truck} --trust A/trust.json", program)
    start(f"device run {truck} --trust A/trust.json {link(0, *PORTS.values())}", program)
both_revoke()

upgrade("A"), both_revoke()
for number in range(130):
    publish_on("A", "maps", f"road {number}")
publish_on("A", "maps", "a new road", "--stage 0%"), both_revoke()
on("B", "issuer promote B maps"), arrives("maps", "a new road")
on("B", f"issuer rotate B --key {key('A', 'root')}"), share_keys("B", "A"), both_revoke()

upgrade("B"), both_revoke()
is_confirmed = lambda: all(run(f"device status {truck} --max-age 10m", program).returncode == 0 for truck, program in TRUCKS.items())
done(until(is_confirmed, 90), f"{len(denied)} revocations arrived, and the trucks pass --max-age: {is_confirmed()}")
