"""A delegate retires its class and is dropped. A courier that has heard all that brings a revocation to a new truck.
Right: the import succeeds, since the truck lacks nothing. With --control the delegate stays."""

from rigs.offices import CONTROL, active, done, last, must, need, publish, run

must("issuer init A --stamp-bits 8")
key = must("issuer keygen D.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps"), must("issuer join D --trust A/trust.json --key D.key")
must("device init courier --trust A/trust.json"), must("device init truck --trust A/trust.json")
publish("D", "maps", "road 1", "--urgent"), must("issuer export D news"), must("device import courier news")
must("issuer retire D maps --urgent"), must("issuer export D news"), must("device import courier news")
must("issuer rotate A" + f" --remove {key}" * (not CONTROL)), publish("A", "rev", "deny 17", "--urgent")
must("issuer export A news"), must("device import courier news"), must("device export courier parcel")
taken = run("device import truck parcel")
need(active("truck", "rev") == "deny 17", "the revocation did not arrive")
done(taken.returncode == 0, f"import exits with {taken.returncode}: {last(taken)}")
