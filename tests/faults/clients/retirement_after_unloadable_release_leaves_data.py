"""Right: a retirement takes the data out of OPA too. The bundle in force has no roots, as in the manual. The next names its roots, but OPA
cannot compile it and keeps the last. The operator then retires the class. The control leaves out the faulty release.
The issuer is 3f2bd40, since today's refuses that change of roots.
Usage: retirement_after_unloadable_release_leaves_data.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import io
import tarfile

from rigs.opa import *
from rigs.services import *

link = earlier_issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish_earlier(build(DOOR), "door")
publish_earlier("map 1", "maps")
opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
if not CONTROL:
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w:gz") as tar:
        for name, text in (DOOR | ROOTS | {"door.rego": "package door\nopen if newer_builtin(input.badge)\n"}).items():
            info = tarfile.TarInfo("/" + name)
            info.size = len(text)
            tar.addfile(info, io.BytesIO(text.encode()))
    publish_earlier(out.getvalue(), "door")
    need(until(lambda: any("newer_builtin" in e for e in errors()), 20), "OPA did not refuse the release")
earlier("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: ask("permits") is None, 40)
done(ok, f"OPA is at {ask('system/bundles/door/manifest/revision')!r}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}")
