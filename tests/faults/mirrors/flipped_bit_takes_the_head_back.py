"""As stale_writer_drops_a_delegates_revocation, but every statement is intact and one bit of the HEAD is flipped, in the revocation's version (or in its mark, with WHERE=mark).
Right: no new truck runs the revoked bundle, since the signed revocation is still in the mirror. In the control nothing is damaged."""

import functools
import glob
import http.server
import os
import threading
import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, read, rules, start, stop, until
from rigs.conflicts import delegate


class Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


must("issuer init A --stamp-bits 8")
delegate("D")
publish("D", rules(), "--urgent")
must("issuer export D parcel")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust trust.json")
must("device import gateway parcel")
version = publish("D", rules("stolen"), "--urgent")["version"]
time.sleep(0.1)
publish("A", rules(), cls="maps")
must("device init writer --trust trust.json")
for at in "AD":
    must(f"issuer export {at} parcel"), must("device import writer parcel")
issuer = start(f"device run writer --trust trust.json --mirror www {link(7400)}")
need(until(lambda: glob.glob(f"www/statements/*-{version}"), 30), "the mirror has no revocation")
(statement,) = glob.glob(f"www/statements/*-{version}")
mark = bytes.fromhex(os.path.basename(statement)[:8])
need(until(lambda: mark in (read("www/head") or b""), 30), "the head does not name the revocation")
stop(issuer)
if not CONTROL:
    head = bytearray(read("www/head"))
    head[head.index(mark) - (0 if os.environ.get("WHERE") == "mark" else 6)] ^= 1
    open("www/head", "wb").write(head)
start(f"device run gateway --trust trust.json --mirror www {link(7402)}")
time.sleep(6)
went_back = mark[1:] not in read("www/head")
server = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), functools.partial(Quiet, directory="www"))
threading.Thread(target=server.serve_forever, daemon=True).start()
start("device run truck --trust trust.json --link http://127.0.0.1:8080/?poll=2s")
until(lambda: active("truck"), 10)
is_revoked = active("truck") == rules()
done(not went_back and not is_revoked, f"the head went back: {went_back}; a new truck runs the revoked bundle: {is_revoked}; the statement is intact: {os.path.exists(statement)}")
