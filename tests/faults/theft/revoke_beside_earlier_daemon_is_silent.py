"""Right: as new_command_silences_earlier_daemon, but the first new command is `revoke`. The new root reaches the gateway.
With --control the daemon is of this release."""

import json

from rigs.offices import CONTROL, active, done, earlier, link, must, need, publish, run, start, until

OLD = earlier("DRIFTCAST_8E85C00")
must("issuer init A --stamp-bits 8", OLD)
publish("A", "revocations", "deny 1", program=OLD)
must("device init gateway --trust A/trust.json")
start("device run gateway --trust A/trust.json " + link(7002))
start("issuer run A " + link(7001, 7002), None if CONTROL else OLD)
need(until(lambda: active("gateway", "revocations"), 30), "the gateway got nothing")
revoked = run("issuer revoke A --overrule")
has_arrived = until(lambda: json.loads(run("device status gateway --json").stdout)["epoch"] == 2, 20)
status = run("issuer status A")
done(has_arrived, f"revoke exits {revoked.returncode} {revoked.stderr!r}, status {status.returncode} {status.stderr!r}; the gateway has the root: {has_arrived}")
