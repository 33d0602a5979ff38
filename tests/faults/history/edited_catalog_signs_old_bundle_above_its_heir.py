"""Right: whoever can write the bucket cannot have an old bundle signed above its own successor (B3; ledger.rs, Ledger::renewal).
A publishes a revocation and then W. A runner publishes twice more, and a truck takes the last, H. The bucket is restored to before the
revocation, and another runner publishes. One unsigned mark, which has H's version, date and hash but no parents, is added to the mock's catalog.
A's status then signs W again. The truck must keep H. With --control the catalog is not edited.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import base64
import hashlib
import json
import time

from rigs.bucket import CONTROL, Door, active, done, init, join, must, need, publish, rules, run


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


init(), join("R", ["release"]), join("S", ["release"])
publish("A", rules())
backup = dict(Door.objects)
urgent = publish("A", rules("revocation"), "--urgent")["version"]
publish("A", rules("revocation", "W"))
publish("R", rules("revocation", "M"))
heir = publish("R", rules("revocation", "H"))
must("device init truck --trust trust.json"), must("issuer export R parcel"), must("device import truck parcel")
need(active("truck") == rules("revocation", "H"), "the truck is behind")
Door.objects.clear(), Door.objects.update(backup)
time.sleep(2)
need(publish("S", rules("rival"))["version"] > heir["version"], "the rival is too low")
if not CONTROL:
    header, body = Door.objects["i/catalog"].split(b"\n", 1)
    state, form = json.loads(body), header.split()[1]
    history = base64.b64decode(state["classes"]["rev"]["history"])
    rank = varint(heir["version"]) * 2 + varint(urgent) + bytes.fromhex(heir["sha256"])[:8] + b"\0"
    mark = rank + varint(heir["issued_unix_ms"] // 10) + b"\0" + b"\1\0\0" + b"\0"
    state["classes"]["rev"]["history"] = base64.b64encode(bytes([history[0] + 1]) + mark + history[1:]).decode()
    body = json.dumps(state).encode()
    Door.objects["i/catalog"] = b"driftcast-store %s %s\n%s" % (form, hashlib.sha256(form + b"\n" + body).hexdigest().encode(), body)
status = run("issuer status A")
must("issuer export A parcel"), run("device import truck parcel")
done(active("truck") == rules("revocation", "H"), f"the truck has {active('truck').splitlines()[-1]}, and status exits {status.returncode}")
