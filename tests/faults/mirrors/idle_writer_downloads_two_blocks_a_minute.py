"""A fleet with frames of 1,400 bytes has long blocks in its mirror's bucket, and nothing changes.

The writer reads whole blocks back, two a minute. It is right to read about the 256 kB a minute that the manual gives.
`--control` has small bundles.
"""

import random
import time

from rigs.bucket import CONTROL, Door, done, must, need, publish, start, until

MINUTE_BYTES = 256_000
read = []


class Ranges(Door):
    def act(self, method, key, query, headers, body):
        code, fields, reply = super().act(method, key, query, headers, body)
        if method == "GET" and code == 200 and "Range" in headers:
            first, last = map(int, headers["Range"][6:].split("-"))
            last = min(last, len(reply) - 1)
            code, fields, reply = 206, fields | {"Content-Range": f"bytes {first}-{last}/{len(reply)}"}, reply[first : last + 1]
        if method == "GET" and "/payloads/" in key:
            read.append(len(reply))
        return code, fields, reply


must("issuer init iss --stamp-bits 8 --mtu 1400")
for cls, flags in {"rev": "--urgent", "maps": ""}.items():
    publish("iss", random.randbytes(20_000 if CONTROL else 4_000_000), flags, cls=cls)
Ranges("iss")
began = time.time()
start("issuer run iss --mirror s3://fleet/m")
need(until(lambda: read, 90), "the writer read nothing back")
time.sleep(10)
total, rounds = sum(read), 1 + (time.time() - began) // 60
done(total <= rounds * MINUTE_BYTES + 100_000, f"the writer read {total} bytes back in {rounds:.0f} rounds")
