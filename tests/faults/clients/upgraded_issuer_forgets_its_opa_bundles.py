"""3f2bd40 publishes OPA bundles: `plain` has no roots and is retired, `signed` is signed, and `door` gains roots while its truck is off.
Right: the upgraded issuer refuses roots for `plain` and a bare retirement of `signed`, and goes on publishing `door`. OPA then drops the
first data of `door`, or --max-age fails until it has restarted. In the control `door` always has roots.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, ROOTS, api, ask, build, earlier, earlier_issuer, is_gone_or_told, is_open, opa, publish_earlier
from rigs.services import CONTROL, done, must, need, run, start, stop, until, write


def rooted(n):
    return build({"data.json": f'{{"door": {{"n": {n}}}}}', ".manifest": '{"roots": ["door"]}'})


link = earlier_issuer()
earlier("device init t --trust iss/trust.json")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
daemon = earlier(line)
publish_earlier(build(DOOR | (ROOTS if CONTROL else {})), "door")
running = opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
publish_earlier(build(DOOR), "plain")
earlier("issuer retire iss plain")
publish_earlier(build(DOOR | ROOTS, "only-for-tests"), "signed")
stop(daemon)
publish_earlier(rooted(1), "door")
stop(earlier_issuer.daemon)

start(earlier_issuer.line)
write("in", rooted(2))
for command, reason in ("publish iss plain in", "no roots"), ("retire iss signed", "--empty-bundle"), ("publish iss door in --urgent", None):
    said = run("issuer " + command)
    if said.ok == bool(reason) or (reason or "") not in said.last:
        done(False, f"{command} exits with {said.returncode}: {said.last}")
must("issuer status iss")
start(line)
need(until(lambda: ask("door/n") == 2, 30), "OPA did not load the newest bundle")
done(is_gone_or_told(running, "permits", "door"), f"OPA has the permits {ask('permits')}")
