"""A truck loses its floor. Its gateway gets its news from another, which reads the issuer's mirror with default options.
Right: the truck recovers in about a minute. This allows 180 s. With --control the mirror's link has confirm=1m."""

import shutil
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

truck = lambda: device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7404")
fleet(), publish("list", b"deny 17", "--urgent"), issuer(more="--serve 127.0.0.1:8080")
device("far", "udp://127.0.0.1:7402", "http://127.0.0.1:8080" + "?confirm=1m" * CONTROL)
device("near", "udp://127.0.0.1:7404?peer=127.0.0.1:7402")
daemon = truck()
need(until(lambda: has("truck", "list", b"deny 17") and status("truck")["heartbeat_age_s"] is not None, 60), "no first delivery")
time.sleep(5)
stop(daemon), shutil.rmtree("truck.floor"), run("device init truck --trust iss/trust.json"), truck()
need(until(lambda: status("truck")["daemon"] == "running", 30), "the truck did not start")
is_back = until(lambda: has("truck", "list", b"deny 17"), 180)
done(is_back, f"the truck is {status('truck')['classes']['list']['state']}")
