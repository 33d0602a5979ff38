"""A truck runs no daemon. The operator adds a check to its config, and imports a bundle that fails that check, with that config.
Right: the bundle does not become active. With --control `device init` is run again after the change.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.reloads import configure
from rigs.services import CONTROL, active, done, must, need, publish, run
from rigs.verdicts import verdict

must("issuer init iss --stamp-bits 8")
publish("good")
configure("t.toml", data="t", trust="iss/trust.json")
for line in ("device init --config t.toml", "issuer export iss stick", "device import --config t.toml stick"):
    must(line)
need(active() == b"good", "no bundle")
configure("t.toml", data="t", trust="iss/trust.json", check=["rev=grep -q good"])
must(f"device {'init' if CONTROL else 'check'} --config t.toml")
publish("bad!")
must("issuer export iss stick")
code = run("device import --config t.toml stick").returncode
done(active() == b"good", f"the import exits with {code}, the active bundle is {active()}, and --max-age exits with {verdict()}")
