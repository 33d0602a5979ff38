"""Right: the issuers' daemons send what a runner publishes.
The bucket refuses only A's writes, as after a slip in its policy. A's operator publishes one urgent release with --without-store, as the error
advises. A runner, whose writes work, then commits a revocation of another class, which A can read. --control leaves out A's release.
Usage: refused_writes_stop_reading.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.bucket import (
    CONTROL,
    active,
    device,
    done,
    init,
    join,
    link,
    need,
    publish,
    rules,
    start,
    until,
)

door = init()
join("runner", ("release",))
publish("A", rules())
start("issuer run A " + link(7001, 7002))
device("truck", 7002, 7001)
need(until(lambda: active("truck") == rules(), 30), "the first release did not arrive")
door.rule = lambda method, _: 403 if method in ("PUT", "DELETE") else None
if not CONTROL:
    publish("A", "ban 5", "--urgent --without-store", cls="routes")
    need(until(lambda: active("truck", "routes"), 30), "A's own release did not arrive")
publish("runner", rules("deny 17"), "--urgent")
arrived = until(lambda: active("truck") == rules("deny 17"), 130)
done(arrived, f"the runner's revocation arrived: {arrived}")
