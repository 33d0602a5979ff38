"""OPA has no token, and its class becomes secret with a revocation. It is given the token, and later starts without it.
Right: --max-age fails while OPA is refused, and passes once it has the revocation, whatever curl asks without the token.
With --control the class stays public."""

from rigs.opa import DOOR, ROOTS, api, build, errors, is_open, opa
from rigs.services import CONTROL, done, get, issuer, must, need, read, run, start, stop, until, write


def release(files, flags=""):
    write("in", build(files | ROOTS)), must(f"issuer publish iss door in {flags}")


def expect(is_right, what):
    if not is_right:
        done(False, f"{what}; --max-age says: {check().last}")


check = lambda: run("device status t --max-age 1h")
is_behind = lambda: "OPA" in check().stderr
link = issuer()
must("issuer device-key iss 1 t.key"), must("device init t --trust iss/trust.json --key t.key")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
release(DOOR)
running = opa("door")
need(until(lambda: is_open() and check().ok, 60), "OPA did not load the policy")
release(DOOR | {"data.json": '{"permits": []}'}, "--urgent" if CONTROL else "--urgent --secret")
if CONTROL:
    done(until(lambda: is_open() is False and check().ok, 60), "OPA is to shut the door with no fault")
need(until(lambda: sum("Forbidden" in error for error in errors()) >= 4, 60), "OPA was not refused")
expect(until(is_behind, 30), f"OPA is refused, and the door is open: {is_open()}")

stop(running)
running = opa("door", token=read("t/api-token").decode().strip())
expect(until(lambda: is_open() is False and check().ok, 60), "OPA has the token")
need(all(get(api, "/bundles/door")[0] == 403 for _ in range(10)), "a client without the token was not refused")
expect(check().ok, "a client that is not OPA was refused")

stop(running)
opa("door")
done(until(is_behind, 60), "an OPA that starts without the token is to be behind")
