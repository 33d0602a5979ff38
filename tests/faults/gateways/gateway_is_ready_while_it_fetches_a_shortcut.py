"""A gateway with an old disk starts behind 64 kbit/s. The revocation takes 100 s, and has a large routine successor.
Right: /ready is 200 only once it has the revocation, since urgent bytes keep coming. With --control there is no successor."""

import os
import time
import urllib.request

from rigs.wires import CONTROL, device, done, fleet, issuer, need, publish, read, run, until


def is_ready():
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7200/ready", timeout=15).status == 200
    except OSError:
        return False


fleet(), publish("rev", b"allow 17\n", "--urgent")
run("device init gateway --trust trust.json"), run("issuer export iss parcel"), run("device import gateway parcel")
revocation = b"deny 17\n" + os.urandom(700_000)
publish("rev", revocation, "--urgent")
if not CONTROL:
    publish("rev", b"deny 17\n" + os.urandom(3_000_000))
issuer("udp://127.0.0.1:7100?rate=64kbit")
device("gateway", "udp://127.0.0.1:0?peer=127.0.0.1:7100", "udp://127.0.0.1:7300?rate=50Mbit", more="--api 7200")
began = time.time()
need(until(lambda: time.sleep(1) or is_ready(), 200), "the gateway was never ready")
ready_s, has_it = time.time() - began, lambda: (read("gateway/active/rev") or b"").startswith(b"deny 17")
holds, runs = has_it(), read("gateway/active/rev")[:8]
need(until(has_it, 90), "the revocation never came")
done(holds, f"ready after {ready_s:.0f} s with {runs}; the revocation was there after {time.time() - began:.0f} s")
