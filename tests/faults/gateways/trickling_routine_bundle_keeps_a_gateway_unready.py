"""A gateway has a budget on its uplink, and restarts while a routine bundle of 3 MB trickles in. It holds the revocation.
Right: /ready is 200 within three minutes, or the balancer keeps every truck from the revocation. With --control there is no large bundle."""

import os
import time
import urllib.error
import urllib.request

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until


def ready():
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7200/ready", timeout=15).status
    except urllib.error.HTTPError as error:
        return error.read().decode().strip()
    except OSError as error:
        return str(error)


uplink = "udp://127.0.0.1:0?peer=127.0.0.1:7100&" + os.environ.get("UPLINK", "budget=10MB")
gateway = lambda: device("gateway", uplink, "udp://127.0.0.1:7300", more="--api 7200")
fleet(), publish("rev", b"deny 1\n", "--urgent"), issuer("udp://127.0.0.1:7100" + os.environ.get("DOWN", ""))
daemon = gateway()
need(until(lambda: ready() == 200, 30), "never ready")
CONTROL or publish("maps", os.urandom(3_000_000))
time.sleep(8), stop(daemon), gateway()
publish("rev", b"deny 17\n", "--urgent")
need(until(lambda: has("gateway", "rev", b"deny 17\n"), 30), "no revocation")
began = time.time()
while ready() != 200 and time.time() - began < 180:
    time.sleep(2)
done(ready() == 200, f"{time.time() - began:.0f} s after it had the revocation, /ready says: {ready()}")
