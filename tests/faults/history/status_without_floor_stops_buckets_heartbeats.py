"""Right (as status_through_symlink_stops_heartbeats): a command that only reads does not mark the issuer as restored.
One `issuer status` runs on a machine of a bucket while its floor's storage is not mounted. The floor is then back, intact. Heartbeats
of another machine must still confirm the class. With --control the floor stays in sight."""

import json
import os
import shutil

from rigs.bucket import CONTROL, done, init, join, must, need, publish, rules, run

init()
join("B")
publish("A", rules())
must("issuer status B")
if not CONTROL:
    os.rename("B.floor", "unmounted")
    os.mkdir("B.floor")
code = run("issuer status B").returncode
if not CONTROL:
    shutil.rmtree("B.floor")
    os.rename("unmounted", "B.floor")
must("issuer status B")
must("issuer export A parcel")
must("device init truck --trust trust.json")
must("device import truck parcel")
shown = json.loads(run("device status truck --json").stdout)["classes"]["rev"]
need(shown["state"] == "current", "no delivery")
status = run("issuer status A --json")
doubt = json.loads(status.stdout)["doubt"]
done(doubt == "none" and "restored" not in status.stderr, f"status exited {code}; on the other machine the doubt is {doubt}, and it says {status.stderr.strip()[-200:]!r}")
