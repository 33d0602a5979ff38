"""A truck is evicted. After a theft the issuer moves to a clean machine, revokes the keys there, and publishes with --secret.
Right: the evicted truck cannot read that, and `evict --keys` lets it reach the others. With --control the keys are only rotated."""

from rigs.bucket import active, done, must, publish, run, write
from rigs.rebuilds import carry, rebuild

must("issuer init A --stamp-bits 8")
for serial, name in enumerate(("gateway", "stolen", "truck")):
    must(f"issuer device-key A {serial} {name}.key"), must(f"device init {name} --trust A/trust.json --key {name}.key")
must("issuer evict A 1"), publish("A", "alice", "--secret", cls="drivers"), carry("A", "gateway", "truck")
rebuild()
published = run(f"issuer publish N drivers {write('bob')} --urgent --secret")
carry("N", "stolen")
must("issuer evict N --keys truck/active/driftcast.keys"), publish("N", "carol", "--urgent --secret", cls="drivers")
leaked = active("stolen", "drivers")
carry("N", "stolen", "truck")
read = [leaked, active("stolen", "drivers"), active("truck", "drivers")]
done(read == [None, None, b"carol"], f"publish exits with {published.returncode}; the evicted truck reads {read[:2]}, and the other {read[2]}")
