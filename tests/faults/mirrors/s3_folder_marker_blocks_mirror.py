"""An operator makes an empty folder in S3's console, which saves an empty object named `mirror/`, and gives it to `--mirror`.
Right: the mirror is written, and a truck gets the release. With --control nobody makes the folder.
Usage: s3_folder_marker_blocks_mirror.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.bucket import CONTROL, Door, active, done, last, must, publish, run, start, until
from rigs.web import s3_door

door = s3_door("A")
if not CONTROL:
    Door.objects["mirror/"] = b""
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", "DENY", "--urgent")
start("issuer run A --mirror s3://fleet/mirror")
must("device init truck --trust trust.json")
start(f"device run truck --trust trust.json --link={door.env['AWS_ENDPOINT_URL']}/fleet/mirror?poll=1s")
has_come = until(lambda: active("truck") == b"DENY", 45)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the release. {last(run('issuer status A'))}")
