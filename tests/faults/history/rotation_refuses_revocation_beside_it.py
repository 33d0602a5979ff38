"""Right: a publication that overlaps a rotation on the same machine is signed with the new key, which is in ISSUER/keys.
The bucket's answer to one of the publication's reads takes a few seconds, and `issuer rotate` runs meanwhile.
The urgent publication exits with 1 and says that the machine has no key. Each of its first reads is tried in turn.
With --control the answer is as slow, and nothing rotates.
Usage: rotation_refuses_revocation_beside_it.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import threading

from rigs.bucket import CONTROL, done, init, last, must, publish, rules, run, write

door = init()
publish("A", rules())
refusals = []
for nth in range(1, 6):
    reads = []

    def after(method, key):
        if method == "GET" and key.endswith("catalog"):
            reads.append(key)
            if len(reads) == nth:
                threading.Event().wait(1) if CONTROL else must("issuer rotate A")

    door.after = after
    r = run(f"issuer publish A rev {write(rules(*(f'deny {n}' for n in range(1, nth + 1))))} --urgent")
    door.heal()
    if r.returncode:
        refusals.append(f"read {nth}: {last(r)}")
done(not refusals, f"{len(refusals)} of 5 revocations were refused. {' | '.join(refusals)}")
