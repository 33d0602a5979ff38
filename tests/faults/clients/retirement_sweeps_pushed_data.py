"""A class's first bundle has no roots and the key `permits`; its second names the root `door`. A program then puts its own `permits`
into OPA, which also has another class. Right: they outlive the first class's retirement. In the control the program uses another key.
The issuer is 3f2bd40, since today's refuses that change of roots.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, api, ask, at, build, earlier, earlier_issuer, is_open, opa, publish_earlier
from rigs.services import CONTROL, done, get, must, need, start, until

link = earlier_issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish_earlier(build(DOOR), "door")
opa("door", "gate")
need(until(is_open, 30), "OPA did not load the bundle")
for name in ("door", "gate"):
    publish_earlier(build({"data.json": f'{{"{name}": {{"n": 1}}}}', ".manifest": f'{{"roots": ["{name}"]}}'}), name)
    need(until(lambda name=name: ask(name + "/n"), 30), "OPA did not load " + name)
key = "visitors" if CONTROL else "permits"
need(get(at, "/v1/data/" + key, method="PUT", body='["v1"]')[0] == 204, "OPA refused the data")
earlier("issuer retire iss door --urgent")
need(until(lambda: ask("door") is None, 30), "OPA did not unload the class")
done(not until(lambda: ask(key) != ["v1"], 10), f"{key} is {ask(key)}")
