"""Right: a retirement takes the data out of OPA too. The first bundle has no roots, as in the manual. The next names the root `door` and
keeps its permits under that. The class is then retired. The control leaves out the second release.
Usage: retirement_after_roots_were_added_leaves_data.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""


from rigs.opa import *
from rigs.services import *

link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR), "door")
publish("map 1", "maps")
opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
if not CONTROL:
    rules = DOOR["door.rego"].replace("data.permits", "data.door.permits")
    publish(build({"door.rego": rules, "data.json": '{"door": {"permits": ["b17"]}}', ".manifest": '{"roots": ["door"]}'}), "door")
    need(until(lambda: ask("door/permits"), 20), "OPA did not load the second release")
must("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: ask("permits") is None, 30)
done(ok, f"OPA is at {ask('system/bundles/door/manifest/revision')!r}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}")
