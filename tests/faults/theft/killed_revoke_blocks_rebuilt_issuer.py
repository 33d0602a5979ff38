"""Right: a `revoke` that is killed on a rebuilt issuer, after it has noted its epoch beside the root key, works when it is run again.

`revoke` without the key and then `sign` leave what such a kill does: the new keys, a sealed `next-root` and the note.
With --control the issuer is not rebuilt.
Usage: killed_revoke_blocks_rebuilt_issuer.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil

from rigs.offices import CONTROL, done, key, last, must, need, remove, run

must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
must("issuer rotate A --key root.key")
if not CONTROL:
    shutil.copy("A/trust.json", "trust.json")
    remove("A", "A.floor")
    must("issuer join A --trust trust.json")
need(run("issuer revoke A --unheard").returncode, "a root was made without its key")
must("issuer sign A/next-root --key root.key")
again = run("issuer revoke A --key root.key")
epoch = json.loads(run("issuer status A --json").stdout)["epoch"]
done(not again.returncode and epoch > 2, f"revoke exits {again.returncode} at epoch {epoch}: {last(again)}")
