"""Right: when the issuer's store fails, `driftcast_issuer_store_ok` is 0, so that IssuerNeedsAttention fires, and `issuer status` fails.
The bucket answers reads and refuses every write, as when its quota is spent or its policy has changed. Nothing can be published, and no
heartbeat is signed. With --control it refuses reads too.
Usage: bucket_refusing_writes_looks_healthy.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re
import urllib.request

from rigs.bucket import CONTROL, done, init, link, need, publish, rules, run, start, until, write


def metric(name):
    try:
        text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7401/metrics", timeout=5).read().decode()
    except OSError:
        return None
    found = re.search(rf"^driftcast_{name} (\S+)", text, re.M)
    return found and float(found[1])


door = init()
publish("A", rules())
start("issuer run A --api 7401 " + link(7001))
need(until(lambda: metric("issuer_store_ok") == 1 and metric("heartbeat_age_seconds") is not None, 30), "the daemon did not start")
until(lambda: False, 3)
door.rule = lambda method, _: 403 if CONTROL or method in ("PUT", "DELETE") else None
need(run(f"issuer publish A rev {write(rules('deny 17'))} --urgent").returncode == 1, "the bucket took a publication")
fired = until(lambda: metric("issuer_store_ok") == 0, 130)
status = run("issuer status A")
done(
    fired and status.returncode != 0,
    f"store_ok is {metric('issuer_store_ok')} with a heartbeat {metric('heartbeat_age_seconds')} s old; status exits {status.returncode}",
)
