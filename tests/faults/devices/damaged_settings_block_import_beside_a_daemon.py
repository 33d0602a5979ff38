"""A truck's `settings.json` is damaged while its daemon runs, and a revocation is imported with the daemon's own config.

The revocation must become active, and a config with other classes must still be refused. `--control` damages nothing.
"""

from rigs.reloads import configure
from rigs.services import CONTROL, active, done, must, need, port, publish, run, start, status, until, write

must("issuer init iss --stamp-bits 8")
for name in ("rev", "maps"):
    configure(f"{name}.toml", data="t", trust="iss/trust.json", link=[f"udp://127.0.0.1:{port()}"], **{"class": [name]})
must("device init --config rev.toml")
start("device run --config rev.toml")
need(until(lambda: status()["daemon"] == "running", 30), "the daemon did not start")
publish("deny 17", flags="--urgent"), must("issuer export iss stick")
if not CONTROL:
    write("t/settings.json", "\0" * 100)
other, own = (run(f"device import --config {name}.toml stick") for name in ("maps", "rev"))
done(own.ok and active() == b"deny 17" and not other.ok, f"the truck has {active()}; the other config passes: {other.ok}; {own.last}")
