"""A truck whose clock was never set reads a mirror over TLS. The issuer runs for a moment with its clock two years fast, and is put
right while the truck is off. A revocation follows. Right: the truck accepts the certificate, which is valid, and gets it.
With --control the issuer's clock is two days fast.
Usage: fast_heartbeat_locks_clockless_truck_out_of_tls.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.bucket import CONTROL, DIR, active, done, must, need, publish, read, start, stop, until
from rigs.web import certificate, nginx


def truck(name, clock):
    return start(f"device run {name} --trust trust.json --link=https://127.0.0.1:8443/mirror?ca=mirror.pem&poll=1s{OPTIONS}", clock)


# Other scripts run this one with more options for the link, and with rules for the server.
OPTIONS, GUARD = globals().get("OPTIONS", ""), globals().get("GUARD", "")
UNSET = 946_684_800 - int(time.time())
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", "allow all")
certificate()
nginx(8443, f"server {{ listen 127.0.0.1:8443 ssl; ssl_certificate mirror.pem; ssl_certificate_key mirror.key; root {DIR}; {GUARD} }}")
issuer = start("issuer run A --mirror mirror", 86_400 * (2 if CONTROL else 730))
need(until(lambda: len(read("mirror/heartbeats") or b"") > 50 and read("mirror/head"), 60), "no mirror")
must("device init truck --trust trust.json")
daemon = truck("truck", UNSET)
need(until(lambda: active("truck") == b"allow all", 60), "no first delivery")
time.sleep(5)
stop(daemon)
stop(issuer)
start("issuer run A --mirror mirror")
publish("A", "DENY", "--urgent")
truck("truck", UNSET)
has_come = until(lambda: active("truck") == b"DENY", 60)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation. {must('device status truck').stdout.splitlines()[-1]}")
