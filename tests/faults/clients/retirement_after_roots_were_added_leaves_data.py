"""Right: a retirement takes the data out of OPA too, or --max-age fails until OPA has restarted without it.
The first bundle has no roots, as in the manual. The next names the root `door` and
keeps its permits under that. The class is then retired. The control leaves out the second release.
The issuer is 3f2bd40, since today's refuses that change of roots.
Usage: retirement_after_roots_were_added_leaves_data.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""


from rigs.opa import *
from rigs.services import *

link = earlier_issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish_earlier(build(DOOR), "door")
publish_earlier("map 1", "maps")
running = opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
if not CONTROL:
    rules = DOOR["door.rego"].replace("data.permits", "data.door.permits")
    publish_earlier(build({"door.rego": rules, "data.json": '{"door": {"permits": ["b17"]}}', ".manifest": '{"roots": ["door"]}'}), "door")
    need(until(lambda: ask("door/permits"), 20), "OPA did not load the second release")
earlier("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = is_gone_or_told(running, "permits", "door")
done(ok, f"OPA is at {ask('system/bundles/door/manifest/revision')!r}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}")
