"""Right: `issuer status` fails on an urgent release whose files are damaged. The issuer has been moved without its floor, and one bit
of each of the revocation's files is wrong, so `export` fails. With --control it keeps its floor."""

import glob

from rigs.offices import CONTROL, done, must, need, publish, remove, run

must("issuer init issuer --stamp-bits 8")
publish("issuer", "rev", "deny 17 " * 50, "--urgent")
for path in glob.glob("issuer/payloads/*/*.payload") + glob.glob("issuer/payloads/*/*.bundle"):
    data = bytearray(open(path, "rb").read())
    data[len(data) // 2] ^= 1
    open(path, "wb").write(data)
if not CONTROL:
    remove("issuer.floor")
code = run("issuer status issuer").returncode
need(run("issuer export issuer parcel").returncode, "the damage did no harm")
done(code == 1, f"status exits {code}, though export fails")
