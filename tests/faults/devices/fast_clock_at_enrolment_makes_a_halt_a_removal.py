"""A truck is enrolled while its clock is a year fast, and the clock is then set right. Later a class's first bundle is staged for
other trucks, and halted.

Right: the truck never had the class, so its hook does not run and OPA gets no empty bundle, which would clear its data.
With --control the clock is always right.
"""

import glob

from rigs.services import CONTROL, done, get, issuer, must, need, port, publish, read, start, status, until

library, api = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), port()
need(library, "no libfaketime")
link = issuer()()
must("device init t --trust iss/trust.json", pre=() if CONTROL else ("env", f"LD_PRELOAD={library[0]}", "FAKETIME=+365d"))
start(f"device run t --trust iss/trust.json --api {api} {link}", "--hook=rev=sh -c 'echo $DRIFTCAST_RETIRED >>told'")
for step in (lambda: publish("first", flags="--stage group:pilots"), lambda: must("issuer rollback iss rev")):
    floor = read("t.floor/floor-a")
    step()
    need(until(lambda floor=floor: read("t.floor/floor-a") != floor, 60), "the truck did not take the step")
until(lambda: read("told"), 5)
code = get(api, "/bundles/rev", {"Prefer": "modes=snapshot,delta"})[0]
need(status()["daemon"] == "running", "the daemon has ended")
done(not read("told") and code == 404, f"the hook was told {read('told')}, and OPA gets {code}")
