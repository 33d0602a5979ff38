"""3f2bd40 gives roots to a class that had none, while a truck is off. The issuer is upgraded, and retires the class.
Right: the truck's OPA, which has only ever had the bundle without roots, drops its data, and --max-age passes.
In the control the class never gains roots.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, ROOTS, api, ask, build, earlier_issuer, is_open, opa, publish_earlier
from rigs.services import CONTROL, done, must, need, read, run, start, stop, until

link = earlier_issuer()
must("device init t --trust iss/trust.json")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
daemon = start(line)
publish_earlier("map 1", "maps")
publish_earlier(build(DOOR), "door")
opa("door")
need(until(lambda: is_open() and b'"loaded"' in (read("t/opa/door@seen") or b""), 20), "OPA did not load the bundle")
stop(daemon)
publish_earlier(build(DOOR | ({} if CONTROL else ROOTS)), "door")
stop(earlier_issuer.daemon)
start(earlier_issuer.line)
must("issuer retire iss door --urgent")
start(line)
need(until(lambda: not is_open(), 20), "OPA kept the rules")
said = lambda: run("device status t --max-age 1h")
done(until(lambda: ask("permits") is None and said().ok, 10), f"OPA has the permits {ask('permits')}. {said().last}")
