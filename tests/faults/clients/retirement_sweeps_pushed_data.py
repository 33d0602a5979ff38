"""A class's first bundle has no roots and the key `permits`; its second names the root `door`. A program then puts its own `permits`
into OPA, which also has another class. Right: they outlive the first class's retirement. In the control the program uses another key.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, api, ask, at, build, is_open, opa
from rigs.services import CONTROL, done, get, issuer, must, need, publish, start, until

link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR), "door")
opa("door", "gate")
need(until(is_open, 30), "OPA did not load the bundle")
for name in ("door", "gate"):
    publish(build({"data.json": f'{{"{name}": {{"n": 1}}}}', ".manifest": f'{{"roots": ["{name}"]}}'}), name)
    need(until(lambda name=name: ask(name + "/n"), 30), "OPA did not load " + name)
key = "visitors" if CONTROL else "permits"
need(get(at, "/v1/data/" + key, method="PUT", body='["v1"]')[0] == 204, "OPA refused the data")
must("issuer retire iss door --urgent")
need(until(lambda: ask("door") is None, 30), "OPA did not unload the class")
done(not until(lambda: ask(key) != ["v1"], 10), f"{key} is {ask(key)}")
