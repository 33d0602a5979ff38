"""An issuer and a gateway write one mirror. The gateway is down and misses a revocation. Then the issuer's daemon stops,
the revocation's statement is deleted from the mirror, and the gateway starts, still cut off.
Right: the head never goes back, so a new truck never activates the revoked bundle. In the control nothing is deleted.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import functools
import glob
import http.server
import os
import shutil
import threading
import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, read, rules, start, stop, until


class Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules())
must("issuer export A parcel")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust trust.json")
must("device import gateway parcel")
version = publish("A", rules("stolen"), "--urgent")["version"]
# The head has a copy of the highest release, which must be another.
time.sleep(0.1)
publish("A", rules(), cls="maps")
issuer = start(f"issuer run A --mirror www {link(7400)}")
need(until(lambda: glob.glob(f"www/statements/*-{version}"), 30), "the mirror has no revocation")
(statement,) = glob.glob(f"www/statements/*-{version}")
mark = bytes.fromhex(os.path.basename(statement)[:8])
need(until(lambda: mark in (read("www/head") or b""), 30), "the head does not name the revocation")
stop(issuer)
if not CONTROL:
    os.remove(statement)
start(f"device run gateway --trust trust.json --mirror www {link(7402)}")
went_back = until(lambda: mark not in read("www/head"), 10)
server = http.server.ThreadingHTTPServer(("127.0.0.1", 8080), functools.partial(Quiet, directory="www"))
threading.Thread(target=server.serve_forever, daemon=True).start()
start("device run truck --trust trust.json --link http://127.0.0.1:8080/?poll=2s")
until(lambda: active("truck"), 10)
is_revoked = active("truck") == rules()
done(not went_back and not is_revoked, f"the head went back: {went_back}; a new truck runs the revoked bundle: {is_revoked}")
