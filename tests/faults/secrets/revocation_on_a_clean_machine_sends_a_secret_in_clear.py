"""After a theft the issuer moves to a clean machine, and revokes the keys there. The operator publishes `drivers` again as the runbook says, without --secret.
Right: no keyless device can read it. With --control the keys are only rotated."""

from rigs.bucket import active, done, must, publish, run, write
from rigs.rebuilds import carry, rebuild

must("issuer init A --stamp-bits 8"), must("device init gateway --trust A/trust.json"), must("device init spy --trust A/trust.json")
publish("A", "alice", "--secret", cls="drivers"), carry("A", "gateway")
rebuild()
must("issuer evict N --all")
published = run(f"issuer publish N drivers {write('bob')} --urgent")
carry("N", "spy")
done(active("spy", "drivers") is None, f"publish exits with {published.returncode}, and a device without a key reads {active('spy', 'drivers')}")
