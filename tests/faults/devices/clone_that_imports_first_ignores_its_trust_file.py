"""A truck is cloned from an image, and imports an old parcel before its first start. Its trust file lists a later revocation.

Once it has started, it must know that it lacks the revocation, and fail `--max-age`. `--control` leaves out the import.
"""

from rigs.offices import CONTROL, copy, done, link, must, need, publish, run, start, until

must("issuer init iss --stamp-bits 8")
publish("iss", "rev", "first")
must("device init image --trust iss/trust.json"), must("issuer export iss parcel"), must("device import image parcel")
must("device adopt image --image")
publish("iss", "rev", "revocation", "--urgent")
copy("image", "truck"), copy("image.floor", "truck.floor")
if not CONTROL:
    must("device import truck parcel")
start(f"device run truck --trust iss/trust.json {link(7401)}")
need(until(lambda: '"running"' in run("device status truck --json").stdout, 60), "the truck did not start")
said = run("device status truck --max-age 1h")
done(said.returncode == 2 and "urgent" in said.stderr, f"--max-age exits with {said.returncode}: {said.stderr.strip()}")
