"""A truck is evicted, and the bucket is then restored to before that. A new runner publishes with --secret before any other machine has looked at the bucket.
Right: the evicted truck cannot read that. With --control step 2 of runbook 10 comes first."""

import shutil

from rigs.bucket import CONTROL, Door, active, done, init, join, must, publish, run, write

init()
must("issuer device-key A 17 truck.key"), must("device init stolen --trust trust.json --key truck.key")
publish("A", "alice", "--secret", cls="drivers")
backup = dict(Door.objects)
must("issuer evict A 17")
Door.objects.clear(), Door.objects.update(backup)
if CONTROL:
    run("issuer status A")
join("B"), shutil.copy("A/keys/master.key", "B/keys/")
published = run(f"issuer publish B drivers {write('bob')} --urgent --secret")
run("issuer export B parcel"), run("device import stolen parcel")
done(active("stolen", "drivers") != b"bob", f"publish exits with {published.returncode}, and the evicted truck reads {active('stolen', 'drivers')}")
