"""A mirror's certificate is renewed. The operator replaces the truck's `ca=` file and reloads, and a revocation is published.
Right: the truck trusts the new file and gets the revocation, or status says that the reload was refused.
With --control the truck is restarted instead.
Usage: reload_keeps_old_ca.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import signal
from pathlib import Path

from rigs.web import certificate, nginx
from rigs.wires import CONTROL, DIR, device, done, fleet, has, issuer, need, publish, status, stop, until

SITE = f"server {{ listen 127.0.0.1:8443 ssl; ssl_certificate mirror.pem; ssl_certificate_key mirror.key; root {DIR}; }}"
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
certificate()
server = nginx(8443, SITE)
Path("truck.toml").write_text('link = ["https://127.0.0.1:8443/mirror?ca=mirror.pem&poll=1s"]')
truck = device("truck", more="--config truck.toml")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
stop(server)
certificate()
nginx(8443, SITE)
if CONTROL:
    stop(truck)
    device("truck", more="--config truck.toml")
else:
    truck.send_signal(signal.SIGHUP)
publish("rev", b"DENY", "--urgent")
has_come, refusal = until(lambda: has("truck", "rev", b"DENY"), 40), status("truck")["refused_reload"]
done(has_come or refusal, f"the truck {'has' if has_come else 'lacks'} the revocation, and its refused reload is {refusal}")
