"""The log of a rollout that was staged, widened, signed again, promoted and halted passes the audit."""

import time

from rigs.rollouts import CONTROL, done, fleet, last, must, not_before, publish, run

fleet()
if not CONTROL:
    publish("iss", "policy", "staged", "--stage 5%"), must("issuer promote iss policy --stage group:pilots")
    must("issuer rotate iss"), must("issuer promote iss policy")
    publish("iss", "policy", "scheduled", not_before(time.time() + 86_400)), must("issuer rollback iss policy")
must("issuer log iss --export log")
audit = run("audit log --trust trust.json")
done(not audit.returncode, f"the audit exits with {audit.returncode} {last(audit)}")
