"""Right: one bad bit in a machine's cache loses nothing while the bucket has the file intact.
A format 1 issuer publishes a class, is upgraded, moves to a bucket, and publishes a revocation as a small patch. One bit of the
checkpoint then changes on its own disk. `issuer status` writes that copy over the bucket's sound object, so no new truck gets the revocation.
With --control the whole story runs on the new program, with the same bad bit.
Usage: damaged_cache_overwrites_format1_object.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import random
import shutil

from rigs import bucket
from rigs.bucket import CONTROL, Door, active, device, done, join, last, link, must, need, publish, run, start, until, write

NEW = bucket.BIN
bucket.BIN = NEW if CONTROL else os.environ.get("DRIFTCAST_5574B7B")
need(bucket.BIN, "DRIFTCAST_5574B7B is not set")
Door("A")
old = random.Random(0).randbytes(200_000)
must("issuer init A --stamp-bits 8")
must(f"issuer publish A rev {write(old)}")
bucket.BIN = NEW
must("issuer move A --state s3://fleet/i")
publish("A", old + b"deny 17", "--urgent")
must("issuer status A")
shutil.copy("A/trust.json", ".")

path = max(glob.glob("A/payloads/**/*.payload", recursive=True), key=os.path.getsize)
key, data = "i" + path[1:], bytearray(open(path, "rb").read())
sound = bytes(data)
need(Door.objects.get(key) == sound, "the bucket lacks the checkpoint")
data[len(data) // 2] ^= 1
open(path, "wb").write(data)
status = run("issuer status A")
is_sound = Door.objects.get(key) == sound

join("B")
start("issuer run B " + link(7001, 7002))
device("truck", 7002, 7001)
arrived = until(lambda: active("truck") == old + b"deny 17", 30)
done(is_sound and arrived, f"the bucket's object is still sound: {is_sound}; a new truck got the revocation: {arrived}; status exits {status.returncode} {last(status)[-90:]}")
