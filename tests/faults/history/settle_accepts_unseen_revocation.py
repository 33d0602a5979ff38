"""Right: `issuer settle` takes the winner's version "as `status` names it, so that no conflict is accepted unseen", and no outage
undoes a revocation in silence (I6). Both machines lose the bucket. B revokes truck 17, A then revokes truck 18, and a runner's routine
job commits. A is back first: `status` names A's revocation and the routine job, and gives a `settle` command. B is back before the
operator types it. That must be refused, or `status` must still fail, since none ever named B's revocation.
With --control, B is back just after the `settle`.
Usage: settle_accepts_unseen_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re

from rigs.bucket import CONTROL, active, device, done, init, join, link, log_of, need, publish, rules, run, start, until

a, b, _ = init(), join("B"), join("CI", roles=("release",))
publish("A", rules())
start(f"issuer run A {link(7001, 7003)}")
start(f"issuer run B {link(7002, 7004)}")
device("ga", 7003, 7001), device("gb", 7004, 7002)
need(until(lambda: active("ga") == active("gb") == rules(), 30), "no delivery")
a.cut(), b.cut()
lost = publish("B", rules("revoke 17"), "--urgent --without-store")["version"]
need(until(lambda: active("gb") == rules("revoke 17"), 30), "the revocation did not go out")
publish("A", rules("revoke 18"), "--urgent --without-store")
publish("CI", rules("routine"))
a.heal()
shown = run("issuer status A")
advice = re.search(r"issuer settle ISSUER (rev \d+)", shown.stderr)
need(advice and str(lost) not in shown.stdout + shown.stderr, f"status says: {shown.stderr}")


def b_is_back():
    b.heal()
    need(until(lambda: any(line["version"] == lost for line in log_of("A")), 60), "B's revocation never reached the bucket")


CONTROL or b_is_back()
settle = run(f"issuer settle A {advice[1]}")
CONTROL and b_is_back()
undone = until(lambda: b"revoke 17" not in active("gb"), 20)
codes = [run(f"issuer status {m}").returncode for m in "AB"]
done(
    not undone or any(codes) or str(lost) in settle.stdout + settle.stderr,
    f"settle exits {settle.returncode} with {(settle.stdout + settle.stderr).strip()!r}; B's gateway has "
    f"{'lost' if undone else 'kept'} the revocation of 17; issuer status exits {codes}",
)
