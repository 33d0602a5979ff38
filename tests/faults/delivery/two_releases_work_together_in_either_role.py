"""An issuer serves a neighbour that it names, a gateway and a beam, which run the other of this release and 0.2.0. So do the guests of
its own two ports, of which one keeps rows. The gateway's truck runs the issuer's release. Both fleets run side by side.
Right: every device gets a bundle, a small revocation and a large one, and nobody is taken for too old.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import time
from pathlib import Path

from rigs.offices import earlier, must, start
from rigs.wires import BIN, done, has, until

OLD, devices = earlier("DRIFTCAST_8E85C00"), {}
FLEETS = {"new": (BIN, OLD, "127.0.0.1"), "old": (OLD, BIN, "127.0.0.2")}
for fleet, (own, other, host) in FLEETS.items():
    must(f"issuer init {fleet} --stamp-bits 8" + " --oldest-program 0.2" * (own == BIN), own)
    links = f"7000?peer={host}:7001", "7002?rate=900kbit", f"0?peer={host}:7003&direction=send&rate=200kbit&mtu=256"
    start(f"issuer run {fleet} " + " ".join(f"--link=udp://{host}:{link}" for link in links), own)
    for role, program, *links in (
        ("neighbour", other, f"7001?peer={host}:7000"),
        ("slow-guest", other, f"0?peer={host}:7002"),
        ("listener", other, "7003?direction=receive"),
        ("gateway", other, f"0?peer={host}:7000", "7004"),
        ("truck", own, f"0?peer={host}:7004&budget=5MB"),
    ):
        devices[name := f"{fleet}-{role}"] = program
        must(f"device init {name} --trust {fleet}/trust.json", program)
        start(f"device run {name} --trust {fleet}/trust.json " + " ".join(f"--link=udp://{host}:{link}" for link in links), program)

bundle, seconds = b"", []
for size, flags in (20_000, ""), (300, "--urgent"), (50_000, "--urgent"):
    Path("in").write_bytes(bundle := bundle + os.urandom(size))
    began, lacking = time.time(), lambda bundle=bundle: [name for name in devices if not has(name, "rev", bundle)]
    for fleet, (own, *_) in FLEETS.items():
        must(f"issuer publish {fleet} rev in {flags}", own)
    if not until(lambda lacking=lacking: not lacking(), 40):
        done(False, f"{lacking()} lack the change of {size} bytes")
    seconds.append(round(time.time() - began, 1))
    # The trucks fall idle, so that the next release is pushed.
    time.sleep(5)
statuses = [json.loads(must(f"device status {name} --json").stdout) for name, program in devices.items() if program == BIN]
too_old = sum(link["too_old_peers"] for status in statuses for link in status["transports"])
done(not too_old, f"all had each release after {seconds} s, and {too_old} were taken for too old")
