"""A truck with a budget of 1 MB a day uses two gateways, and is killed eight times during 48 revocations of another class.
Its carrier also bills what goes to its former ports. Right: the bill is at most 400 kB, and its own revocation then comes.
Usage: restarts_empty_every_bucket.py DRIFTCAST [--control].  With --control it is not killed.  Exit 0: right; 1: fault; 2: could not test."""

import os
import re
import subprocess
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

# The buckets hold 30% of the budget, and the claim `budgets_cap_bills` allows 10% more for frames that a truck cannot refuse.
MOST_BYTES = 400_000


def start_truck():
    return device("truck", "udp://127.0.0.9:0?peer=127.0.0.1:7402&peer=127.0.0.1:7403&budget=1MB", more="--class own")


def revoke(cls, size_bytes):
    lists[cls] += os.urandom(size_bytes)
    publish(cls, lists[cls], "--urgent")


fleet()
lists = {"own": os.urandom(500), "other": os.urandom(500)}
for name, listed in lists.items():
    publish(name, listed)
bill = "table ip bill { chain in { type filter hook input priority 0; ip daddr 127.0.0.9 ip protocol udp counter; ip saddr 127.0.0.9 ip protocol udp counter; }; }"
need(subprocess.run(["nft", bill]).returncode == 0, "nft")
issuer("udp://127.0.0.1:7000")
for port in (7402, 7403):
    device(f"gw{port}", "udp://127.0.0.1:0?peer=127.0.0.1:7000", f"udp://127.0.0.1:{port}")
truck = start_truck()
need(until(lambda: has("truck", "own", lists["own"]), 20), "no first delivery")
for number in range(48):
    revoke("other", 1_000)
    time.sleep(0.3)
    if number % 6 == 0 and not CONTROL:
        truck.kill()
        truck.wait()
        truck = start_truck()
revoke("own", 5_000)
has_come = until(lambda: has("truck", "own", lists["own"]), 600)
billed_bytes = sum(map(int, re.findall(r"bytes (\d+)", subprocess.check_output(["nft", "list table ip bill"], text=True))))
done(has_come and billed_bytes <= MOST_BYTES, f"the truck {'has' if has_come else 'lacks'} its revocation, and was billed {billed_bytes} bytes")
