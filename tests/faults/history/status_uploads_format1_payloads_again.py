"""Right: `issuer status` costs a listing for each class, and puts back only files that the bucket has lost.
A format 1 issuer publishes 2 MB, is upgraded, and moves to a bucket. Every `issuer status` then uploads the 2 MB again.
With --control the whole story runs on the new program.
Usage: status_uploads_format1_payloads_again.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import random

from rigs import bucket
from rigs.bucket import CONTROL, Door, done, must, need, publish, write

NEW = bucket.BIN
bucket.BIN = NEW if CONTROL else os.environ.get("DRIFTCAST_5574B7B")
need(bucket.BIN, "DRIFTCAST_5574B7B is not set")
door, old, sent = Door("A"), random.Random(0).randbytes(2_000_000), []
must("issuer init A --stamp-bits 8")
must(f"issuer publish A rev {write(old)}")
bucket.BIN = NEW
must("issuer move A --state s3://fleet/i")
publish("A", old + b"deny 17")
must("issuer status A")
door.after = lambda method, key: method == "PUT" and sent.append(len(Door.objects.get(key, b"")))
for _ in range(3):
    must("issuer status A")
done(sum(sent) < 100_000, f"three runs of status on a whole bucket uploaded {sum(sent)} bytes")
