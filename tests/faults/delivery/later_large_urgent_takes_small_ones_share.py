"""A truck with `budget=1MB` has spent its general bucket, and is out of range. A revocation adds 15 KB to one list, and an urgent release of 300 KB,
which no reserve could pay for, follows in another class. The truck comes back on a wire of 1 Mbit/s with 20% loss and a round trip of 2 s.
Right: the revocation has its own share, and arrives in WAIT seconds. With --control the large release is a routine one.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.radios import CONTROL, DIR, Medium, daemon, done, enrol, fleet, give, has, need, publish, start, state, status, until

WAIT = int(os.environ.get("WAIT", 600))
RATE, MTU, LOSS, DELAY, SIZE = map(float, os.environ.get("V", "1000000 200 0.2 1 15000").split())
fleet()
first = publish("rev", os.urandom(20_000))
enrol("gw"), enrol("truck"), give("gw", "truck")
publish("maps", os.urandom(400_000))
start("issuer run iss --link udp://127.0.0.1:7000", "iss")
daemon("gw", flags="--link udp://127.0.0.1:0?peer=127.0.0.1:7000")
daemon("truck", options="?budget=1MB")
wire = Medium("wire", int(RATE), int(MTU), loss=LOSS, delay=DELAY)
ends = wire.join("gw", f"{DIR}/gw.a"), wire.join("truck", f"{DIR}/truck.a")
wire.meet(*ends)


def link():
    return status("truck")["transports"][0]


need(until(lambda: "holding back" in (link()["problem"] or ""), 120, 0.5), "the budget holds nothing back")
wire.lower(*ends)
revoked = first + os.urandom(int(SIZE))
for cls, data, flags in [("rev", revoked, "--urgent"), ("bans", os.urandom(300_000), "" if CONTROL else "--urgent")]:
    publish(cls, data, flags)
    need(until(lambda: has("gw", cls, data), 20), "the gateway is behind")
before = link()["received_bytes"]
wire.raise_(*ends)
ok = until(lambda: has("truck", "rev", revoked), WAIT, 0.5)
done(
    ok,
    f"the truck {'has' if ok else 'lacks'} the revocation, {state('truck', 'rev')['progress']}, after {link()['received_bytes'] - before} bytes; "
    f"bans: {state('truck', 'bans').get('progress')}; {link()['problem']}",
)
