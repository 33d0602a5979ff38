"""A machine of 0.2.0 without the bucket rolls a class back urgently, and halts another's rollout urgently after two steps.
Right: the report's urgent releases are those two, and it lists no version that was never published. --control has the bucket.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.bucket import CONTROL, done, init, link, must, need, publish, run, start, until
from rigs.rollbacks import issuers_run_earlier


def rows():
    report = json.loads(run("fleet report --json --from http://127.0.0.1:7412").stdout or '{"releases": []}')
    return {(it["class"], it["version"]): it["is_urgent"] for it in report["releases"]}


def heard(line):
    need(until(lambda: (line["class"], line["version"]) in rows(), 60), f"the gateway has not heard of {line}")
    published.add((line["class"], line["version"]))
    return line["class"], line["version"]


issuers_run_earlier()
door, published = init(), set()
must("device init gateway --trust trust.json")
start(f"device run gateway --trust trust.json {link(7402, 7400)} --api 7412")
start(f"issuer run A {link(7400)}")
_, good = heard(publish("A", b"good\n"))
heard(publish("A", b"bad\n"))
heard(publish("A", b"general\n", cls="maps"))
heard(publish("A", b"staged\n", "--stage 5%", cls="maps"))
heard(json.loads(must("issuer promote A maps --stage 50% --json").stdout))
flags = "--urgent --json" + " --without-store" * (not CONTROL)
CONTROL or door.cut()
urgent = {heard(json.loads(must(f"issuer {it} {flags}").stdout)) for it in (f"rollback A rev {good}", "rollback A maps")}
shown = rows()
is_right = set(shown) == published and {row for row, is_urgent in shown.items() if is_urgent} == urgent
done(is_right, f"the urgent releases are {sorted(urgent)}, and the report has {shown}")
