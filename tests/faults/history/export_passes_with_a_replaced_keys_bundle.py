"""A courier runs a delegate's revocation. The issuer drops the delegate, and the courier hears that and exports a parcel.
Right: a new truck gets the bundle from the parcel, or the export fails and names the class. With --control the delegate stays."""

from rigs.offices import CONTROL, active, done, last, must, publish, run

must("issuer init A --stamp-bits 8")
key = must("issuer keygen D.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=permits"), must("issuer join D --trust A/trust.json --key D.key")
must("device init courier --trust A/trust.json"), must("device init truck --trust A/trust.json")
publish("D", "permits", "deny 17", "--urgent"), must("issuer export D news"), must("device import courier news")
must("issuer rotate A" + f" --remove {key}" * (not CONTROL)), must("issuer export A news"), must("device import courier news")
export = run("device export courier parcel")
run("device import truck parcel")
is_whole = active("truck", "permits") == "deny 17"
is_honest = export.returncode == 0 if is_whole else export.returncode == 1 and "bundle of permits" in last(export)
done(is_honest, f"the truck has the bundle: {is_whole}; export exits with {export.returncode}")
