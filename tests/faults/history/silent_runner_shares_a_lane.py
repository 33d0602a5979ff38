"""A runner, B, joins a bucket and writes nothing more, while 32 runners join. B and the last runner are then cut off, and revoke at the same moments.
Right: no two bundles have one version. In the control 31 runners join.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from concurrent.futures import ThreadPoolExecutor

from rigs.bucket import CONTROL, done, init, join, publish, rules

init()
publish("A", rules())
machines = ["B", *(f"runner{n}" for n in range(31 if CONTROL else 32))]
for door in [join(name, ["release"]) for name in machines]:
    door.cut()
revoke = lambda at: {publish(at, rules(*(f"deny {at} {k}" for k in range(n + 1))), "--urgent --without-store")["version"] for n in range(8)}
with ThreadPoolExecutor() as pool:
    first, second = pool.map(revoke, [machines[0], machines[-1]])
done(not first & second, f"{len(first & second)} of B's {len(first)} versions are also the runner's")
