"""A truck runs with a shared config, and with `--check` on its command line, which beats the config. It is stopped, and a
parcel is imported with the same config. `import` has no `--check`.

A bundle that fails the check must not become active. Instead it does, and stays so when the daemon starts again.
`--control` names the data directory in place of the config.
"""

from rigs.reloads import configure
from rigs.services import CONTROL, active, done, must, need, port, publish, run, start, status, stop, until
from rigs.verdicts import verdict


def daemon():
    truck = start("device run --config t.toml --check", "rev=grep -q good")
    need(until(lambda: status()["daemon"] == "running", 30), "the daemon did not start")
    return truck


must("issuer init iss --stamp-bits 8")
configure("t.toml", data="t", trust="iss/trust.json", link=[f"udp://127.0.0.1:{port()}"])
must("device init --config t.toml")
truck = daemon()
publish("good"), must("issuer export iss stick"), must("device import t stick")
need(active() == b"good", "no bundle")
stop(truck)
publish("bad!"), must("issuer export iss stick")
code = run(f"device import {'t' if CONTROL else '--config t.toml'} stick").returncode
daemon()
done(active() == b"good", f"the import exits with {code}, the active bundle is {active()}, and --max-age exits with {verdict()}")
