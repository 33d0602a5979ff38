"""Right: no epoch gets two roots unless the operator passes --unheard.

The first rotation used the root key while it was still in ISSUER/keys, so it has no note. The issuer is rebuilt from the first trust file,
and hears only a gateway that missed that rotation. With --control the key was offline for the first rotation.
Usage: stale_gateway_allows_second_root.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import CONTROL, done, key, last, link, must, need, remove, run, start, until

must("issuer init issuer --stamp-bits 8")
shutil.copy("issuer/trust.json", "saved.json")
shutil.copy(key("issuer", "root"), "root.key")
must("issuer rotate issuer" + " --key root.key" * CONTROL)
remove("issuer", "issuer.floor")
must("issuer join issuer --trust saved.json")
must("device init gateway --trust saved.json")
start("device run gateway --trust saved.json " + link(7002, 7001))
start("issuer run issuer " + link(7001, 7002))
need(until(lambda: '"doubt":"none"' in run("issuer status issuer --json").stdout, 60), "the issuer did not hear the gateway")
r = run("issuer rotate issuer --key root.key")
done(r.returncode != 0, f"a second root for epoch 2 exits {r.returncode}: {last(r)}")
