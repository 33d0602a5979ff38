"""Trucks read a mirror straight from a bucket, through their depot's cache. S3 sends `Cache-Control` only if the writer saved it with
the object. The cache obeys that header, in requests too, and otherwise takes a tenth of the file's age, as RFC 9111 suggests.
The head is a day old when a revocation is published. Right: the truck has it within a minute. With --control the bucket sends `max-age=1`.
Usage: bucket_mirror_sets_no_cache_control.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re
import shutil
import time

from rigs.bucket import CONTROL, Door, active, done, must, need, publish, start, until
from rigs.web import web


class Bucket(Door):
    def act(self, method, key, query, headers, body):
        if method == "PUT":
            saved[key] = headers.get("Cache-Control", "max-age=1" * CONTROL)
        return super().act(method, key, query, headers, body)


def through_cache(request):
    key = request.path[1:].partition("?")[0]
    body, stored_at, told = kept.get(request.path, (None, 0, ""))
    words = f"{told} {request.headers.get('Cache-Control')}"
    limits = [0] if "no-" in words else [int(it) for it in re.findall(r"max-age=(\d+)", words)]
    if body is None or time.time() - stored_at >= min(limits, default=8_640 * (key == "mirror/head")):
        body, *_ = kept[request.path] = Door.objects.get(key), time.time(), saved.get(key)
    return request.answer(404) if body is None else request.answer(200, body)


saved, kept = {}, {}
Bucket("A")
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", "allow all")
start("issuer run A --mirror s3://fleet/mirror")
need(until(lambda: len(Door.objects.get("mirror/head", "")) > 100, 60), "no mirror")
cache = web()
cache.rule = through_cache
must("device init truck --trust trust.json")
start("device run truck --trust trust.json --link=http://127.0.0.1:8080/mirror?poll=2s")
need(until(lambda: active("truck") == b"allow all" and any("after=" in path for path in kept), 60), "no first delivery")
publish("A", "DENY", "--urgent")
has_come = until(lambda: active("truck") == b"DENY", 60)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation, and the head's Cache-Control is {saved['mirror/head']!r}")
