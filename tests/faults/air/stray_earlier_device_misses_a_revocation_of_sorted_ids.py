"""A fleet's oldest program is 0.3, and one truck still runs 0.2.0. An ordinary class is a text file of sorted ids, and one id is revoked.
Right: the truck takes the revocation, or at least says that it needs an upgrade. It takes the next one once the root names 0.2.
With --control the fleet's oldest program is 0.2."""

import json
import random
import subprocess

from rigs.offices import earlier, must
from rigs.wires import CONTROL, device, done, fleet, has, need, publish, run, until

OLD, rng = earlier("DRIFTCAST_8E85C00"), random.Random(1)
fleet("--oldest-program 0.2" * CONTROL)
must("device init truck --trust trust.json", OLD)
# Only a running daemon shows `needs_upgrade`.
device("truck", "udp://127.0.0.1:7402", executable=OLD)
ids = []
has_ids = lambda: has("truck", "rev", "".join(ids).encode())
read_status = lambda: json.loads(must("device status truck --json", OLD).stdout)
for count in (3000, 1):
    need(not ids or until(has_ids, 60), "the truck lacks the first version")
    ids = sorted(ids + [rng.randbytes(16).hex() + "\n" for _ in range(count)])
    publish("rev", "".join(ids).encode(), "--urgent"), run("issuer export iss parcel")
    subprocess.run([OLD, "device", "import", "truck", "parcel"], capture_output=True)
until(lambda: has_ids() or read_status()["needs_upgrade"], 60)
status, is_taken = read_status(), has_ids()
run("issuer rotate iss --oldest-program 0.2")
ids = sorted(ids + [rng.randbytes(16).hex() + "\n"])
publish("rev", "".join(ids).encode(), "--urgent"), run("issuer export iss parcel")
subprocess.run([OLD, "device", "import", "truck", "parcel"], capture_output=True)
has_next = until(has_ids, 60)
done(
    (is_taken or status["needs_upgrade"]) and has_next,
    f"taken: {is_taken}, then {has_next}; needs_upgrade: {status['needs_upgrade']}; {status['classes']['rev']['note']}",
)
