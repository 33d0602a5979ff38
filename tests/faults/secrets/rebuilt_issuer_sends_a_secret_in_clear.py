"""The issuer's disk is lost. Runbook 8 rebuilds it from the fleet's first trust file and the backed-up master key, with no gateway in reach.
The usual job then publishes `drivers`, which "stays secret, with or without the flag". Right: no keyless device can read it. With --control the disk is not lost."""

import glob
import os
import shutil

from rigs.bucket import CONTROL, active, done, must, publish, run, write

must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", "."), shutil.copy(glob.glob("A/keys/root-*")[0], "root.key")
publish("A", "alice", "--secret", cls="drivers")
at = "A" if CONTROL else "N"
if not CONTROL:
    must("issuer join N --trust trust.json"), os.makedirs("N/keys", 0o700, exist_ok=True), shutil.copy("A/keys/master.key", "N/keys/")
    must("issuer rotate N --key root.key --unheard")
published = run(f"issuer publish {at} drivers {write('bob')} --urgent")
run(f"issuer export {at} parcel"), must("device init spy --trust trust.json"), run("device import spy parcel")
done(active("spy", "drivers") is None, f"publish exits with {published.returncode}, and a device without a key reads {active('spy', 'drivers')}")
