"""A writer's line to its bucket has 32 kbit/s, so one block of a routine bundle takes minutes. A revocation follows it.

It is right for the mirror to have the revocation, with its payload, before that block has gone. `--control` has no such bundle.
"""

import random
import threading
import time

from rigs.bucket import CONTROL, Door, done, must, need, publish, start, until

BYTES_PER_S = 4_000
lock, free_at, carried = threading.Lock(), [0], []


def pace(count):
    with lock:
        due = free_at[0] = max(free_at[0], time.time() - 0.05) + count / BYTES_PER_S
    carried.append(count)
    time.sleep(max(0, due - time.time()))


def is_named(version):
    marks = [bytes.fromhex(key.split("/")[-1][:8]) for key in list(Door.objects) if key.endswith(f"-{version}")]
    return any(mark in Door.objects.get("m/head", b"") for mark in marks)


payloads = lambda: {key: len(data) for key, data in list(Door.objects.items()) if "/payloads/" in key}
must("issuer init iss --stamp-bits 8 --mtu 1400")
first, door = publish("iss", "allow")["version"], Door("iss")
start("issuer run iss --mirror s3://fleet/m")
need(until(lambda: is_named(first) and payloads(), 60), "no mirror was written")
door.pace, before = pace, payloads()
if not CONTROL:
    publish("iss", random.randbytes(1_400_000), cls="maps")
    need(until(lambda: carried.count(1000) > 20, 60), "the block was not begun")

version, began = publish("iss", "deny 17", "--urgent")["version"], time.time()
ok = until(lambda: is_named(version) and payloads() != before, 240) and max(payloads().values()) < 100_000
done(ok, f"the revocation {'came first, after' if ok else 'has waited'} {time.time() - began:.0f} s")
