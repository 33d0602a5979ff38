"""An issuer has its spare on other storage, by `--floor`. Its backup is restored in another directory, to practise runbook 7.

That copy has no daemon and no link, so the fleet must notice nothing, or the copy's commands must be refused. Instead it writes
to the live spare. The live daemon sends the drill's root and release, and the live issuer has no key to revoke with.
`--control` leaves out `--floor`.
"""

import os

from rigs.offices import CONTROL, DIR, active, copy, done, last, link, must, need, publish, run, start, until

must("issuer init iss --stamp-bits 8" + ("" if CONTROL else f" --floor {DIR}/spare"))
publish("iss", "rev", "deny 1")
start(f"issuer run iss {link(7400)}")
must("device init t --trust iss/trust.json"), start(f"device run t --trust iss/trust.json {link(0, 7400)}")
need(until(lambda: active("t", "rev") == "deny 1", 60), "no delivery")

os.mkdir("drill")
for name in ("keys", "settings.json", "trust.json"):
    copy(f"iss/{name}", f"drill/{name}")
run("issuer status drill"), run("issuer rotate drill --unheard"), publish("drill", "rev", "only a drill", "--urgent", how=run)

r = publish("iss", "rev", "deny 1 17", "--urgent", how=run)
has_it = r.returncode == 0 and until(lambda: active("t", "rev") == "deny 1 17", 30)
done(has_it, f"the live issuer's revocation exited with {r.returncode}, and the truck has {active('t', 'rev')!r}: {last(r)}")
