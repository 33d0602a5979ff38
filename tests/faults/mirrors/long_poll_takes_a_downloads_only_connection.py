"""A `--serve` with 32 MB takes 250 connections, and has 249 other readers. A truck holds the last, and a revocation of 100 kB is
published, which takes it 12 s. Right: it has the revocation within a minute. With --control there are 200 other readers.
Usage: long_poll_takes_a_downloads_only_connection.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import http.client
import os
import time

from rigs.web import background
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until


def poll(number):
    reader, tag = http.client.HTTPConnection("127.0.0.1", 8081, source_address=(f"127.0.1.{number}", 0)), ""
    try:
        for _ in range(20):
            reader.request("GET", f"/head?after={tag}&wait=600")
            with reader.getresponse() as answer:
                tag, _ = answer.headers.get("ETag", tag).strip('"'), answer.read()
    except (OSError, http.client.HTTPException):
        pass


fleet()
publish("rev", b"allow all")
issuer("udp://127.0.0.1:7001")
device("gateway", "udp://127.0.0.1:7002?peer=127.0.0.1:7001", more="--serve 127.0.0.1:8081 --memory-mb 32")
device("truck", "http://127.0.0.1:8081?rate=80kbit")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
for number in range(200 if CONTROL else 249):
    background(poll, number + 1)
time.sleep(5)
publish("rev", revocation := os.urandom(100_000), "--urgent")
has_come = until(lambda: has("truck", "rev", revocation), int(os.environ.get("WAIT", 60)))
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation; {status('truck')['classes']['rev']['progress']}")
