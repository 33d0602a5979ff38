"""A truck reads a mirror from nginx over TLS, both with their default settings. Its path slows to 4 kbit/s, and a revocation
of 60 kB is published, which that path carries in 140 s. Right: the truck has it within ten minutes.
With --control nginx sends TLS records of 4 kB instead of 16. The truck's clock and the path run 10 times as fast.
Usage: slow_tls_link_never_gets_a_payload.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.web import SlowPath, certificate, fast_clock, nginx
from rigs.wires import CONTROL, DIR, device, done, fleet, has, issuer, need, publish, until

SPEED = int(os.environ.get("SPEED", 10))
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
need(until(lambda: os.path.exists("mirror/head"), 60), "no mirror")
certificate()
tls = "ssl_certificate mirror.pem; ssl_certificate_key mirror.key;" + " ssl_buffer_size 4k;" * CONTROL
nginx(8443, f"server {{ listen 127.0.0.1:8443 ssl; {tls} root {DIR}; }}")
path = SlowPath(9443, 8443)
device("truck", "https://127.0.0.1:9443/mirror?ca=mirror.pem", env=fast_clock(SPEED))
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
path.bytes_per_s, path.carried, revocation = 500 * SPEED, 0, os.urandom(60_000)
publish("rev", revocation, "--urgent")
began = time.time()
has_come = until(lambda: has("truck", "rev", revocation), 600 / SPEED)
took = f"{(time.time() - began) * SPEED:.0f} s, in which the path carried {path.carried} bytes"
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation after {took}")
