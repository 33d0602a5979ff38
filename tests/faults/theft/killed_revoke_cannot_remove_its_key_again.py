"""Right: a `revoke --remove KEY` that is killed on a rebuilt issuer, after it has noted its epoch, works when it is run again.

`revoke` without the root key and then `sign` leave what such a kill does. With --control the issuer is not rebuilt.
Usage: killed_revoke_cannot_remove_its_key_again.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import CONTROL, done, key, last, must, need, remove, run

must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
delegate = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --key root.key --delegate {delegate}=maps")
if not CONTROL:
    shutil.copy("A/trust.json", "trust.json")
    remove("A", "A.floor")
    must("issuer join A --trust trust.json")
need(run(f"issuer revoke A --unheard --remove {delegate}").returncode, "a root was made without its key")
must("issuer sign A/next-root --key root.key")
again = run(f"issuer revoke A --key root.key --remove {delegate}")
done(not again.returncode and delegate not in run("issuer status A").stdout, f"revoke exits {again.returncode}: {last(again)}")
