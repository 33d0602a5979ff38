"""A new gateway starts with an empty disk, behind a line of 64 kbit/s from the issuer, so the revocation takes 100 s. A load balancer asks `/ready`.

Right: it says 200 only once it can serve the revocation. With --control the gateway has imported a parcel first.
"""

import os
import urllib.request

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, until


def is_ready():
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7200/ready", timeout=15).status == 200
    except OSError:
        return False


revocation = os.urandom(700_000)
fleet(), publish("rev", revocation, "--urgent")
run("device init gateway --trust trust.json")
if CONTROL:
    run("issuer export iss parcel"), run("device import gateway parcel")
issuer("udp://127.0.0.1:7100?rate=64kbit")
device("gateway", "udp://127.0.0.1:0?peer=127.0.0.1:7100", "udp://127.0.0.1:7300?rate=50Mbit", more="--api 7200")
need(until(is_ready, 240), "the gateway was never ready")
holds = has("gateway", "rev", revocation)
done(holds, f"it is ready, and has the revocation: {holds}")
