"""A device has a revocation, and is killed in its next activation: the floor names the new release, whose bundle has yet to move to `active/`.
Right: with no daemon, `device status` misses no revocation that programs read, and names one that only the new bundle has. It gives no version, as
status_goes_back_after_a_kill_and_a_power_cut requires. With --control the bundles have moved, and it gives their versions."""

import json
import os

from rigs.offices import CONTROL, active, done, must, need, publish

must("issuer init iss --stamp-bits 4"), must("device init truck --trust iss/trust.json")
for text, flags in (("deny 17", "--urgent"), ("deny 17, tidied", "")):
    publish("iss", "rev", text, flags), publish("iss", "crl", text, "--urgent"), must("issuer export iss parcel"), must("device import truck parcel")
for name in () if CONTROL else ("rev", "crl"):
    os.renames(f"truck/active/{name}", f"truck/staged/{name}.bundle"), os.makedirs("truck/active", exist_ok=True)
    open(f"truck/active/{name}", "w").write("deny 17\n")
classes = json.loads(must("device status truck --json").stdout)["classes"]
must("issuer export iss parcel"), must("device import truck parcel")
need(active("truck", "rev") == active("truck", "crl") == "deny 17, tidied", "the device does not finish the activation")
shown = {name: (it["state"], bool(it["version"]), bool(it["missing_urgent_version"])) for name, it in classes.items()}
right = dict.fromkeys(shown, ("current", True, False)) if CONTROL else {"rev": ("recovering", False, False), "crl": ("recovering", False, True)}
done(shown == right, f"the state, whether it has a version and whether it misses a revocation are {shown}")
