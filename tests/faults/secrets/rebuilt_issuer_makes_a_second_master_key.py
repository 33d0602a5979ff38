"""The issuer's disk is lost, and runbook 8, which names no master key, rebuilds it from the fleet's first trust file with no gateway in reach. The usual job
publishes with --secret. Right: that is refused, or an honest truck can read it. With --control the trust file is from after the first secret."""

import glob
import shutil

from rigs.bucket import CONTROL, active, done, must, publish, run, write

must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", "."), shutil.copy(glob.glob("A/keys/root-*")[0], "root.key")
must("issuer device-key A 18 truck.key"), must("device init truck --trust trust.json --key truck.key")
publish("A", "alice", "--secret", cls="drivers"), must("issuer export A parcel"), must("device import truck parcel")
if CONTROL:
    shutil.copy("A/trust.json", ".")
must("issuer join N --trust trust.json"), must("issuer rotate N --key root.key --unheard")
published = run(f"issuer publish N drivers {write('bob')} --urgent --secret")
run("issuer export N later"), run("device import truck later")
done(published.returncode == 1 or active("truck", "drivers") == b"bob", f"publish exits with {published.returncode}, and the truck has {active('truck', 'drivers')}")
