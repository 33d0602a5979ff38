"""Right: twin roots are reported once a two-way path reaches the issuer.

The fleet replaces its root key (epoch 2) and rotates once more (epoch 3). The issuer is restored from a backup of epoch 1, with the first
root key in it, and the operator wrongly rotates with --unheard. The gateway, on a wire to the issuer, refuses all that it signs from then on.
With --control the fleet has only epoch 2.
Usage: twin_two_epochs_ahead_goes_unreported.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.offices import CONTROL, active, copy, done, key, link, must, need, publish, remove, run, start, until

must("issuer init A --stamp-bits 8")
publish("A", "revocations", "deny 1")
must("device init gateway --trust A/trust.json")
start("device run gateway --trust A/trust.json " + link(7002, 7001))
copy("A", "backup")
old, new = json.load(open(key("A", "root")))["public"], must("issuer keygen new.key").stdout.strip()
must(f"issuer rotate A --add-root-key {new} --remove {old} --key new.key")
if not CONTROL:
    must("issuer rotate A --key new.key")
must("issuer export A parcel")
must("device import gateway parcel")
need(active("gateway", "revocations"), "no delivery")
remove("A.floor")
copy("backup", "A")
must("issuer rotate A --unheard")
publish("A", "revocations", "deny 17", "--urgent")
start("issuer run A " + link(7001, 7002))
until(lambda: run("issuer status A").returncode != 0 or active("gateway", "revocations") == "deny 17", 135)
has, status = active("gateway", "revocations"), run("issuer status A").returncode
done(has == "deny 17" or status != 0, f"the gateway has {has!r}, and issuer status exits {status}")
