"""A truck long-polls `--serve` through nginx, set up as docs/deployment.md has it. nginx's worker is killed, and its master starts
another at once. A revocation is published ten seconds later. Right: the truck has it within 100 s.
With --control the worker is not killed.
Usage: killed_nginx_worker_mutes_long_polls.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import re
import signal
import time
from pathlib import Path

from rigs.web import nginx
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

guide = (Path(os.environ["PWD"]) / "docs/deployment.md").read_text()
location = re.search(r"location /fleet/ \{.*?\}", guide, re.DOTALL)[0]
fleet()
publish("rev", b"allow all")
issuer(more="--serve 127.0.0.1:8080")
master = nginx(8081, f"proxy_cache_path cache keys_zone=fleet:10m; server {{ listen 127.0.0.1:8081; {location} }}", has_master=True)
device("truck", "http://127.0.0.1:8081/fleet")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
time.sleep(5)
if not CONTROL:
    for child in Path(f"/proc/{master.pid}/task/{master.pid}/children").read_text().split():
        if b"worker" in Path(f"/proc/{child}/cmdline").read_bytes():
            os.kill(int(child), signal.SIGKILL)
time.sleep(10)
publish("rev", b"DENY", "--urgent")
began = time.time()
has_come = until(lambda: has("truck", "rev", b"DENY"), int(os.environ.get("WAIT", 100)))
link = status("truck")["transports"][0]
done(
    has_come,
    f"after {time.time() - began:.0f} s the truck {'has' if has_come else 'lacks'} the revocation; up: {link['up']}, {link['problem']}",
)
