"""A device has a revocation, and is killed in its next activation: the floor names the new release, whose bundle has yet to move to `active/`.
Right: with no daemon, `device status` shows one of the two versions, and misses no urgent one. With --control the bundle has moved."""

import json
import os

from rigs.offices import CONTROL, active, done, must, need, publish

must("issuer init iss --stamp-bits 4"), must("device init truck --trust iss/trust.json")
for text, flags in (("deny 17", "--urgent"), ("deny 17, tidied", "")):
    publish("iss", "rev", text, flags), must("issuer export iss parcel"), must("device import truck parcel")
if not CONTROL:
    os.renames("truck/active/rev", "truck/staged/rev.bundle"), os.makedirs("truck/active", exist_ok=True)
    open("truck/active/rev", "w").write("deny 17\n")
shown = json.loads(must("device status truck --json").stdout)["classes"]["rev"]
must("issuer export iss parcel"), must("device import truck parcel")
need(active("truck", "rev") == "deny 17, tidied", "the device does not finish the activation")
done(shown["version"] and not shown["missing_urgent_version"], f"it is {shown['state']} at {shown['version']}, and misses {shown['missing_urgent_version']}")
