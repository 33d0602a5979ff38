"""A mirror works in a bucket. Another tool uploads `mirror/payloads//index.html`, and a revocation is published.
Right: the truck gets the revocation. With --control the key is `mirror/payloads/index.html`."""

import shutil

from rigs.bucket import CONTROL, Door, active, done, last, must, need, publish, run, start, until
from rigs.web import s3_door

door = s3_door("A")
must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", "."), publish("A", "allow all")
start("issuer run A --mirror s3://fleet/mirror")
must("device init truck --trust trust.json")
start(f"device run truck --trust trust.json --link={door.env['AWS_ENDPOINT_URL']}/fleet/mirror?poll=1s")
need(until(lambda: active("truck") == b"allow all", 60), "no first delivery")
with Door.lock:
    Door.objects["mirror/payloads/index.html" if CONTROL else "mirror/payloads//index.html"] = b"<p>Nothing here.</p>"
publish("A", "DENY", "--urgent")
has_come = until(lambda: active("truck") == b"DENY", 75)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation. {last(run('issuer status A'))}")
