"""A plain `revoke` ends an open conflict over a lost revocation, and says nothing of it.

A restored issuer publishes an old file with `--urgent`, and then hears the revocation that it forgot. `issuer status`
reports the conflict. The keys are revoked without `--overrule`. Nobody has settled the conflict or published since, so
`revoke` or `issuer status` must fail. `--control` rotates the keys instead.
"""

import shutil

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, run, start, until
from rigs.conflicts import carry, report, status

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
must("device init G --trust trust.json")
publish("A", "deny 1\n")
shutil.copytree("A", "backup")
publish("A", "deny 1 17\n", "--urgent")
need(carry("A", "G").returncode == 0, "the gateway took no parcel")
shutil.rmtree("A"), shutil.rmtree("A.floor"), shutil.move("backup", "A")
publish("A", "deny 1\n# restored\n", "--urgent")
start(f"issuer run A {link(7001, 7002)}")
device("G", 7002, 7001)
need(until(lambda: report("A").get("conflict"), 30), "the issuer reported no conflict")

r = run(f"issuer {'rotate' if CONTROL else 'revoke'} A --unheard")
is_silent = r.returncode == 0 and not until(lambda: not status("A")[0], 70)
done(not is_silent, f"the command exited with {r.returncode}, the gateway has {active('G')}, and status passes: {is_silent}")
