"""A mirror works in a bucket. Another tool uploads `mirror//robots.txt`, as one does that joins a path to a prefix with a slash at
its end. A revocation is published. Right: a stray file is left alone, and the truck gets the revocation.
With --control the key is `mirror/robots.txt`.
Usage: stray_s3_key_stops_mirror.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.bucket import CONTROL, Door, active, done, last, must, need, publish, run, start, until
from rigs.web import s3_door

door = s3_door("A")
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", "allow all")
start("issuer run A --mirror s3://fleet/mirror")
must("device init truck --trust trust.json")
start(f"device run truck --trust trust.json --link={door.env['AWS_ENDPOINT_URL']}/fleet/mirror?poll=1s")
need(until(lambda: active("truck") == b"allow all", 60), "no first delivery")
with Door.lock:
    Door.objects["mirror/robots.txt" if CONTROL else "mirror//robots.txt"] = b"Disallow: /"
publish("A", "DENY", "--urgent")
has_come = until(lambda: active("truck") == b"DENY", 75)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation. {last(run('issuer status A'))}")
