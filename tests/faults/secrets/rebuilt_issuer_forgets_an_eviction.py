"""A truck is evicted. The issuer's disk is lost, and runbook 8 rebuilds it from the fleet's first trust file and the backed-up master key, with no gateway
in reach. The usual job publishes with --secret. Right: the evicted truck cannot read that. With --control the trust file is from after the first secret."""

import glob
import os
import shutil

from rigs.bucket import CONTROL, active, done, must, publish, run, write

must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", "."), shutil.copy(glob.glob("A/keys/root-*")[0], "root.key")
must("issuer device-key A 17 truck.key"), must("device init stolen --trust trust.json --key truck.key")
publish("A", "alice", "--secret", cls="drivers")
if CONTROL:
    shutil.copy("A/trust.json", ".")
must("issuer evict A 17")
must("issuer join N --trust trust.json"), os.makedirs("N/keys", 0o700, exist_ok=True), shutil.copy("A/keys/master.key", "N/keys/")
must("issuer rotate N --key root.key --unheard")
published = run(f"issuer publish N drivers {write('bob')} --urgent --secret")
run("issuer export N parcel"), run("device import stolen parcel")
done(active("stolen", "drivers") != b"bob", f"publish exits with {published.returncode}, and the evicted truck reads {active('stolen', 'drivers')}")
