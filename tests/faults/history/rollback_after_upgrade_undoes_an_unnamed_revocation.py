"""An issuer of 007dd0e publishes a good bundle, a bad one and two revocations, and is upgraded. The operator rolls back to the good
one, and gives up only the second revocation, by `--undo`.

The log has both, so the rollback must be refused for the first. Instead only the last is known, and the truck loses both.
`--control` publishes with this program from the start.
"""

from rigs.offices import CONTROL, active, done, earlier, must, publish, run, version

old = None if CONTROL else earlier("DRIFTCAST_007DD0E")
must("issuer init iss --stamp-bits 8", old)
good = version(publish("iss", "rev", "good", program=old))
publish("iss", "rev", "bad", program=old), publish("iss", "rev", "bad, deny 17", "--urgent", old)
mistake = version(publish("iss", "rev", "bad, deny 17, deny all", "--urgent", old))
must("issuer status iss"), must("device init truck --trust iss/trust.json")
must("issuer export iss parcel"), must("device import truck parcel")

rollback = run(f"issuer rollback iss rev {good} --urgent --undo {mistake}")
must("issuer export iss parcel"), must("device import truck parcel")
got = active("truck", "rev")
done("deny 17" in got, f"the rollback exits with {rollback.returncode}, and the truck runs {got!r}")
