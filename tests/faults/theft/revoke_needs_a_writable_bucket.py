"""Right: `revoke` changes the keys at once, also while the bucket refuses writes or is out, as it does when the bucket's state is spoilt.

With --control the bucket is emptied instead.
Usage: revoke_needs_a_writable_bucket.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.bucket import CONTROL, Door, done, init, last, publish, run

door = init()
publish("A", "deny 1")
if CONTROL:
    Door.objects.clear()
else:
    door.rule = lambda method, _: 403 if method in ("PUT", "DELETE") else None
plain = run("issuer revoke A")
apart = run("issuer revoke A --without-store") if not CONTROL else plain
epoch = json.loads(run("issuer status A --without-store --json").stdout)["epoch"]
done(epoch > 1, f"the epoch is {epoch}; revoke exits {plain.returncode} ({last(plain)[:100]}), and {apart.returncode} with --without-store")
