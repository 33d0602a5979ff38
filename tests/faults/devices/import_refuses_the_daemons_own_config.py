"""A truck with a check runs from its config. The operator imports a revocation from the stick's folder, and so names the same
config as `../etc/t.toml`.

The revocation must become active. Instead the import says that the daemon's check differs, and a reload, which it advises,
changes nothing. `--control` names the config by its absolute path.
"""

import os

from rigs.reloads import configure, hang_up
from rigs.services import CONTROL, DIR, active, done, must, need, port, publish, run, start, status, until

must("issuer init iss --stamp-bits 8")
os.mkdir("etc"), os.mkdir("stick")
configure("etc/t.toml", data=f"{DIR}/t", trust=f"{DIR}/iss/trust.json", link=[f"udp://127.0.0.1:{port()}"], check=["rev=true"])
must(f"device init --config {DIR}/etc/t.toml")
truck = start(f"device run --config {DIR}/etc/t.toml")
need(until(lambda: status()["daemon"] == "running", 30), "the daemon did not start")
publish("deny 17", flags="--urgent"), must("issuer export iss stick/parcel")
hang_up(truck)
r = run(f"device import --config {DIR if CONTROL else '..'}/etc/t.toml parcel", cwd="stick")
done(active() == b"deny 17", f"the truck has {active()}; the import exits with {r.returncode}: {r.last}")
