"""A daemon whose data is limited to 64 MB (ulimit -d) has an OPA bundle without roots, whose data.json holds one string of 40 MB (a PEM list).
Right: it serves the bundle to OPA and lives. In the control the bundle names its roots. With --free there is no ulimit, only
--memory-mb 32, and the peak is judged.
Usage: SCRIPT DRIFTCAST [--free] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import io
import json
import os
import resource
import sys
import tarfile
import time

from rigs.services import done, get, must, need, port, publish, read, start, stop, until

MB = int(os.environ.get("MB", 40))
files = {"data.json": json.dumps({"crls": "".join(f"revoked serial {n:024}\n" for n in range(MB * 25_000))})}
if "--control" in sys.argv:
    files[".manifest"] = '{"roots": ["crls"]}'
out = io.BytesIO()
with tarfile.open(fileobj=out, mode="w:gz", compresslevel=6) as tar:
    for name, text in files.items():
        info = tarfile.TarInfo(name)
        info.size = len(text)
        tar.addfile(info, io.BytesIO(text.encode()))
must("issuer init iss --stamp-bits 8")
publish(out.getvalue(), limit=120)
must("issuer export iss stick")
must("device init t --trust iss/trust.json")
must("device import t stick")
limit = None if "--free" in sys.argv else lambda: resource.setrlimit(resource.RLIMIT_DATA, (64_000_000,) * 2)
seen = []
for _ in range(2):
    api = port()
    daemon = start(f"device run t --trust iss/trust.json --memory-mb 32 --api {api}", preexec_fn=limit)
    need(until(lambda: get(api, "/bundles/rev")[0] == 200, 30), "the API does not serve the bundle")
    code = get(api, "/bundles/rev", {"Prefer": "modes=snapshot,delta"})[0]
    time.sleep(5)
    peak = [int(l.split()[1]) // 1000 for l in read(f"/proc/{daemon.pid}/status").decode().splitlines() if l.startswith("VmHWM")]
    seen.append((code, daemon.poll(), peak))
    stop(daemon)
said = [l for l in read("log").decode().splitlines() if "alloc" in l][:1]
done(all(end is None and peak[0] <= 44 for _, end, peak in seen), f"{len(out.getvalue())} bytes; (reply, exit, peak MB) at two starts: {seen} {said}")
