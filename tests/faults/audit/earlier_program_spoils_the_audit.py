"""Right: an honest history passes the audit, whichever earlier program began it, and although 3f2bd40 shared the directory or the bucket with 0.2.0.
That program rewrote the catalog and the floor, turned a page and rotated. No line may be lost, and no new line may lose its proof or its note.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import collections
import glob
import shutil

from rigs.bucket import Door, done, envs, must, publish, write
from rigs.trail import audit, carry, earlier


def expect(at, **counts):
    shutil.rmtree("truck", ignore_errors=True), shutil.rmtree("truck.floor", ignore_errors=True)
    carry(at)
    codes, found = audit(at)
    proofs = collections.Counter(line["proof"].replace("-", "_") for line in found["lines"])
    notes = {line["note"] for line in found["lines"] if line["proof"] == "proven" and line["kind"] != "repeat"}
    if any(codes) or proofs != counts or notes - {"why"}:
        done(False, f"{at}: log, status and audit exit {codes}, with {dict(proofs)}, notes {notes} and {found['faults'][:2]}")


def begin(at, release):
    earlier(release, f"issuer init {at} --stamp-bits 8")
    shutil.copy(f"{at}/trust.json", ".")
    for n in range(130):
        earlier(release, f"issuer publish {at} {'rev' if n % 9 else 'maps'} {write(f'old {n}')}" + " --urgent" * (n % 2))
    earlier(release, f"issuer rotate {at}")


for release in "5574b7b", "007dd0e", "c62db97", "3f2bd40":
    begin(release, release)
    expect(release, before_upgrade=132)
    publish(release, "new", "--note why")
    must(f"issuer revoke {release} --note why")
    expect(release, before_upgrade=132, proven=4)

begin("mixed", "3f2bd40")
earlier("8e85c00", f"issuer publish mixed rev {write('new')} --note why"), earlier("8e85c00", "issuer revoke mixed --note why")
for n in range(130):
    earlier("3f2bd40", f"issuer publish mixed rev {write(f'between {n}')}")
earlier("3f2bd40", "issuer rotate mixed")
Door("mixed"), earlier("3f2bd40", "issuer move mixed --state s3://fleet/moved")
expect("mixed", before_upgrade=132, proven=4, earlier_program=132)
for n in range(3):
    publish("mixed", f"after it {n}", "--note why --urgent")
expect("mixed", before_upgrade=132, proven=7, earlier_program=132)

Door("A"), earlier("8e85c00", "issuer init A --stamp-bits 8 --state s3://fleet/i")
shutil.copy("A/trust.json", ".")
for at, pattern in ("old", "A/keys/[rh]e*"), ("runner", "A/keys/release*"):
    keys = " ".join(f"--key {key}" for key in glob.glob(pattern))
    Door(at), earlier("8e85c00", f"issuer join {at} --state s3://fleet/i --trust trust.json {keys}")
earlier("8e85c00", f"issuer publish runner rev {write('from the runner')} --note why")
earlier("3f2bd40", f"issuer publish old maps {write('map')}")
earlier("3f2bd40", f"issuer publish old maps {write('outage')} --urgent --without-store")
shutil.rmtree("runner"), shutil.rmtree("runner.floor"), envs.pop("runner"), Door.objects.clear()
earlier("3f2bd40", "issuer move old --state s3://fleet/i")
publish("A", "after the loss", "--note why --urgent"), publish("A", "after the loss", "--note why --urgent", "maps")
expect("A", proven=3, earlier_program=2)
done(True, "every history passed, with all of its lines and notes")
