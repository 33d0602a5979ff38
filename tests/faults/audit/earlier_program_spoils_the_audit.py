"""Right: an honest history passes the audit, whichever earlier program began it, and although 3f2bd40 shares the directory or the bucket.
That program rewrites the catalog and the floor, turns a page and rotates. No line may be lost, and no new line may lose its proof or its note.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import collections
import shutil

from rigs.bucket import Door, done, envs, init, join, must, publish, write
from rigs.trail import audit, carry, earlier


def expect(at, **counts):
    shutil.rmtree("truck", ignore_errors=True), shutil.rmtree("truck.floor", ignore_errors=True)
    carry(at)
    codes, found = audit(at)
    proofs = collections.Counter(line["proof"].replace("-", "_") for line in found["lines"])
    notes = {line["note"] for line in found["lines"] if line["proof"] == "proven" and line["kind"] != "repeat"}
    if any(codes) or proofs != counts or notes - {"why"}:
        done(False, f"{at}: log, status and audit exit {codes}, with {dict(proofs)}, notes {notes} and {found['faults'][:2]}")


for release in "5574b7b", "007dd0e", "c62db97", "3f2bd40":
    earlier(release, f"issuer init {release} --stamp-bits 8")
    shutil.copy(f"{release}/trust.json", ".")
    for n in range(130):
        earlier(release, f"issuer publish {release} {'rev' if n % 9 else 'maps'} {write(f'old {n}')}" + " --urgent" * (n % 2))
    earlier(release, f"issuer rotate {release}")
    expect(release, before_upgrade=132)
    publish(release, "new", "--note why")
    must(f"issuer revoke {release} --note why")
    expect(release, before_upgrade=132, proven=4)

for n in range(130):
    earlier("3f2bd40", f"issuer publish 3f2bd40 rev {write(f'between {n}')}")
expect("3f2bd40", before_upgrade=132, proven=4, earlier_program=130)
earlier("3f2bd40", "issuer rotate 3f2bd40")
Door("3f2bd40"), earlier("3f2bd40", "issuer move 3f2bd40 --state s3://fleet/moved")
for n in range(3):
    publish("3f2bd40", f"after it {n}", "--note why --urgent")
expect("3f2bd40", before_upgrade=132, proven=7, earlier_program=132)

init(), join("old"), join("runner", ["release"])
publish("runner", "the runner's", "--note why")
earlier("3f2bd40", f"issuer publish old maps {write('map')}")
earlier("3f2bd40", f"issuer publish old maps {write('outage')} --urgent --without-store")
shutil.rmtree("runner"), shutil.rmtree("runner.floor"), envs.pop("runner"), Door.objects.clear()
earlier("3f2bd40", "issuer move old --state s3://fleet/i")
publish("A", "after the loss", "--note why --urgent"), publish("A", "after the loss", "--note why --urgent", "maps")
expect("A", proven=3, earlier_program=2)
done(True, "every history passed, with all of its lines and notes")
