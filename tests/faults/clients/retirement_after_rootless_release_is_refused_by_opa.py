"""Right: a retired class is unloaded from OPA. OPA has two classes, each with roots. A release of `door` is built without its manifest, so
OPA refuses it and keeps the last. The operator then retires `door`, urgently. The control leaves out the faulty release.
The issuer is 3f2bd40, since today's refuses that change of roots.
Usage: retirement_after_rootless_release_is_refused_by_opa.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""


from rigs.opa import *
from rigs.services import *

link = earlier_issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish_earlier(build(DOOR | ROOTS), "door")
publish_earlier(build({"gate.rego": "package gate\nopen := true\n", ".manifest": '{"roots": ["gate"]}'}), "gate")
opa("door", "gate")
need(until(lambda: is_open() and ask("gate/open"), 20), "OPA did not load the bundles")
if not CONTROL:
    publish_earlier(build(DOOR), "door")
    need(until(lambda: any("overlap" in e for e in errors()), 20), "OPA did not refuse the release")
earlier("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: not is_open() and ask("permits") is None, 45)
done(ok, f"after the retirement door/open is {is_open()}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}; OPA: {errors()[-1:]}")
