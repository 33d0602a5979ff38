"""Root writes /etc/driftcast/serial under umask 077, and the device belongs to another user, as with the package. It is wiped three times.
Right: its draw stays, or a command says that the file cannot be read. With --control the file's mode is 644. /etc is a private overlay."""

import json
import os

from rigs.base import private_mounts
from rigs.offices import CONTROL, done, must, need, publish, remove, run

private_mounts(), os.mkdir("upper"), os.mkdir("work"), os.mkdir("lib"), os.chmod(".", 0o755)
need(os.system("mount -t overlay o -o lowerdir=/etc,upperdir=upper,workdir=work /etc") == 0, "no overlay")
os.makedirs("/etc/driftcast", exist_ok=True), open("/etc/driftcast/serial", "w").write("VIN17\n")
os.chmod("/etc/driftcast/serial", 0o644 if CONTROL else 0o600)
(
    must("issuer init iss --stamp-bits 8"),
    publish("iss", "p", "general"),
    publish("iss", "p", "staged", "--stage 50%"),
    must("issuer export iss parcel"),
)
draws, said = set(), ""
for _ in range(3):
    remove("lib/t", "lib/t.floor"), must("device init lib/t --trust iss/trust.json"), os.system("chown -R 65534:65534 lib")
    said += run("device import lib/t parcel").stderr + run("device status lib/t").stdout
    draws.add(json.loads(must("device status lib/t --json").stdout)["first_stage"])
done(len(draws) == 1 or "serial" in said, f"draws: {draws}; the file is named: {'serial' in said}")
