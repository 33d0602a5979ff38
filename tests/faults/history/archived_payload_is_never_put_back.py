"""Right: an object that the server refuses to give counts as lost. So `issuer status` on a machine that has a lost
file puts it back, or fails. A publishes a revocation, and a lifecycle rule archives its payloads (403 until they are written again).
Only B has a daemon. Its message says to run `issuer status` on A. After that a new truck must get the revocation, or that status must have
failed. --control deletes the payloads instead."""

from rigs.bucket import CONTROL, Door, active, device, done, init, join, last, link, need, publish, rules, run, start, until

first = init()
publish("A", rules("DENY 17"), "--urgent")
archived = {key for key in Door.objects if key.endswith(".payload")}


def rule(method, key):
    if method in ("PUT", "DELETE"):
        archived.discard(key)
    return 403 if method == "GET" and key in archived else None


if CONTROL:
    while archived:
        del Door.objects[archived.pop()]
first.rule = join("B").rule = rule
before = run("issuer status B")
need(before.returncode == 1 and "which puts them back" in before.stderr, "B did not give the advice")
advised = run("issuer status A")
start(f"issuer run B {link(7001, 7002)}")
device("truck", 7002, 7001)
arrived = until(lambda: active("truck") == rules("DENY 17"), 70)
done(arrived or advised.returncode != 0, f"status on A exits {advised.returncode} ({last(advised)!r}); the truck has the revocation: {arrived}")
