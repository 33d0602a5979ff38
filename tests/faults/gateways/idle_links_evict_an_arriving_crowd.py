"""A gateway with `--memory-mb 32` has room for 190 guests on its link with a budget. Its seven other links have none. 150 arrive together.
Right: none gives way to another, which would leave it without revocations until its next poll. --control leaves the other links out."""

import time

from rigs.gateways import crowd
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

fleet(), publish("rev", b"deny 1\n"), issuer("udp://127.0.0.1:7400")
idle = [] if CONTROL else [f"udp://127.0.0.1:{port}" for port in range(7403, 7410)]
device("gw", "udp://127.0.0.1:7402?budget=500MB", *idle, "udp://127.0.0.1:0?peer=127.0.0.1:7400", more="--memory-mb 32")
need(until(lambda: has("gw", "rev", b"deny 1\n"), 120), "the gateway got nothing")
link = lambda: status("gw")["transports"][0]


def have_come():
    crowd(7402, 150)
    return link()["peers"] + link()["evicted_peers"] >= 150


# The room is first shared out a second after the links open.
time.sleep(5)
need(until(have_come, 120), "the guests were not let in")
done(link()["evicted_peers"] == 0, "of 150 guests it has {peers}, and {evicted_peers} gave way".format(**link()))
