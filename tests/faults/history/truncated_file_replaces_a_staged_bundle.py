"""A class starts with a staged list of 5,000 lines. The generator fails, and its file of one line is staged for the same trucks.

A file that is over 90% smaller than the last must be refused. Instead the guard sees only the general bundle, and the pilots
lose their list. `--control` publishes the first list for everyone.
"""

from rigs.offices import CONTROL, active, done, must, publish, run

must("issuer init iss --stamp-bits 8"), must("device init t --trust iss/trust.json --group pilots")
publish("iss", "bans", "\n".join(f"deny {n}" for n in range(5000)), "" if CONTROL else "--stage group:pilots")
r = publish("iss", "bans", "deny 0", "--stage group:pilots", how=run)
must("issuer export iss parcel"), must("device import t parcel")
done(r.returncode != 0, f"publish exited with {r.returncode}; the pilot's list is cut: {active('t', 'bans') == 'deny 0'}")
