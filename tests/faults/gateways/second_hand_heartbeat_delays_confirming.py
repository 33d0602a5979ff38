"""A truck with `confirm=5m` is in touch with its gateway all the time. Just before it would ask for a heartbeat, it meets another
truck, whose heartbeat is one minute newer than its own.
Right: `--max-age` a minute above `confirm` always passes, with 20 s to spare. In the control the trucks do not meet.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import max_age
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

CONFIRM_S = 60 * int(os.environ.get("MINUTES", "5"))


def age(name):
    return status(name)["classes"]["rev"]["confirmed_age_s"]


fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
device("truck", f"udp://127.0.0.1:0?peer=127.0.0.1:7402&confirm={CONFIRM_S}s", "udp://127.0.0.1:7403")
began = time.time()
other = device("other", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
need(until(lambda: has("truck", "rev", b"deny 1\n") and has("other", "rev", b"deny 1\n"), 60), "the release did not arrive")
need(until(lambda: time.sleep(1) or age("other") < age("truck") - 10, 150), "no second heartbeat came")
stop(other)
time.sleep(began + CONFIRM_S - 30 - time.time())
if not CONTROL:
    before = age("truck")
    other = device("other", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
    until(lambda: age("truck") < before, 20)
    stop(other)
worst = failed = 0
while time.time() < began + 2 * CONFIRM_S and (now := age("truck")) > 70:
    need(age("gw") < 75 and status("truck")["transports"][0]["named_peer_answers"], "the gateway fell behind")
    worst, failed = max(worst, now), failed + (max_age("truck", f"{CONFIRM_S + 80}s") != 0)
    time.sleep(5)
done(not failed, f"with confirm={CONFIRM_S}s the class went unconfirmed for {worst:.0f} s, and --max-age {CONFIRM_S + 80}s failed {failed} times")
