"""Right: `join` refuses a key that was made for another fleet, and keeps nothing of it. That holds for the keys of `init` and of a
rotation, plain or with a passphrase. With --control each key is the fleet's own, and is taken although the trust file is older.
Usage: join_keeps_another_fleets_key.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil

from rigs.offices import CONTROL, done, key, last, must, remove, run

wrong = []
for flags in ("", "--passphrase"):
    remove("A", "A.floor", "B", "B.floor")
    for name in "AB":
        must(f"issuer init {name} --stamp-bits 4 {flags}", DRIFTCAST_PASSPHRASE="only for tests")
    shutil.copy("B/trust.json" if CONTROL else "A/trust.json", "saved.json")
    for epoch in (1, 2):
        remove("C", "C.floor")
        r = run(f"issuer join C --trust saved.json --key {key('B', 'release')}")
        is_refused = r.returncode != 0 and "another fleet" in last(r) and not os.path.exists("C")
        if not (r.returncode == 0 if CONTROL else is_refused):
            wrong.append(f"epoch {epoch} {flags}: exit {r.returncode}")
        must("issuer rotate B", DRIFTCAST_PASSPHRASE="only for tests")
done(not wrong, f"wrong answers: {wrong}")
