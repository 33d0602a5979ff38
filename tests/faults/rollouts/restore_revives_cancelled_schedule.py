"""An urgent release cancels a schedule for good, on a truck that rejects it and on one that is restored.

An issuer that is restored to before it signs the scheduled bundle neither on its date, nor after a rotation or `promote`.
"""

import json
import os
import time

from rigs.rollouts import (
    CONTROL,
    clock,
    come_to,
    copy,
    done,
    fleet,
    holds_scheduled,
    issuer,
    must,
    need,
    not_before,
    publish,
    run,
    runs,
    shown,
    stop,
    truck,
    until,
)

flags = {"restored": "", "rejecting": "--check policy=./check"}
with open("check", "w") as check:
    check.write('#!/bin/sh\n! grep -q urgent "$DRIFTCAST_FILE"\n')
os.chmod("check", 0o755)
daemons = [fleet(), *(truck(name, flag) for name, flag in flags.items())]
need(come_to("general", *flags), "the general bundle did not arrive")
scheduled = json.loads(publish("iss", "policy", "scheduled", not_before(time.time() + 86_400) + " --json").stdout)["rollout"]
need(until(lambda: all(map(holds_scheduled, flags)), 120), "the schedule did not arrive")
backups = [] if CONTROL else ["iss", "iss.floor", "restored"]
for daemon in daemons:
    stop(daemon)
must("issuer export iss parcel"), must("device init unwarned --trust trust.json"), must("device import unwarned parcel")
for folder in backups:
    copy(folder, f"{folder}.backup")
daemons = [issuer(), *(truck(name, flag) for name, flag in flags.items())]
publish("iss", "policy", "urgent", "--urgent")
need(come_to("urgent", "restored") and until(lambda: shown("rejecting")["state"] == "rejected", 120), "the revocation did not arrive")
for daemon in daemons:
    stop(daemon)
for folder in backups:
    copy(f"{folder}.backup", folder)

# Two days pass. A parcel brings the trucks a signed time, and tells the issuer nothing.
later, active = clock(2 * 86_400), []
publish("iss", "other", "dated", "--urgent", **later), must("issuer export iss parcel", **later)
run("device import unwarned parcel", **later)
need(CONTROL or runs("unwarned") == ["scheduled"], "the parcel does not show that the date has come")
for command in ("status iss", "promote iss policy", "rotate iss --unheard", "promote iss policy"):
    run(f"issuer {command}", **later), must("issuer export iss parcel", **later)
    for name in flags:
        run(f"device import {name} parcel --floor {name}.floor", **later)
    active += runs(*flags)
is_signed = any(json.loads(line).get("sha256") == scheduled["sha256"] for line in must("issuer log iss --json", **later).stdout.splitlines())
done("scheduled" not in active and not is_signed, f"signed for everyone: {is_signed}; the trucks ran {active}")
