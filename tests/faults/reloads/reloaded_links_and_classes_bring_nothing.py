"""Right: after SIGHUP a new class arrives by a metered link or a mirror, which had no cause to fetch it, and a changed link keeps what it has
spent. An issuer reloads its links too, and goes back to the old ones if a new one will not open.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import time

from rigs.reloads import configure, expect, hang_up, reload
from rigs.services import active, done, must, need, port, publish, start, status, until

must("issuer init iss --stamp-bits 8")
at, web, maps = port(), port(), os.urandom(300_000)
office = dict(issuer="iss", serve=f"127.0.0.1:{web}")
configure("iss.toml", **office)
issuer = start("issuer run --config iss.toml")
links = {"metered": f"udp://127.0.0.1:{port()}?peer=127.0.0.1:{at}&nat=10m&budget=4MB", "web": f"http://127.0.0.1:{web}?budget=4MB"}
trucks = {name: dict(data=name, trust="iss/trust.json", link=[link]) for name, link in links.items()}
daemons = {}
for name, settings in trucks.items():
    configure(f"{name}.toml", **settings, **{"class": ["rev"]}), must(f"device init --config {name}.toml")
    daemons[name] = start(f"device run --config {name}.toml")
publish("allow 17"), publish(maps, "maps")
need(until(lambda: active(at="web"), 60), "no delivery")

reload(issuer, "iss.toml", **office, link=[f"udp://127.0.0.1:{at}"])
expect(until(lambda: active(at="metered"), 120), "the issuer's new link brings nothing")
time.sleep(15)
for name, settings in trucks.items():
    need(status(name)["transports"][0]["received_bytes"] < len(maps), f"{name} has fetched a class that it does not take")
    reload(daemons[name], f"{name}.toml", **settings)
    expect(until(lambda name=name: active("maps", name) == maps, 60), f"{name} does not fetch its new class")
    left = status(name)["transports"][0]["budget_left_bytes"]
    reload(daemons[name], f"{name}.toml", **settings | {"link": [links[name] + "&rate=900kbit"]})
    [changed] = status(name)["transports"]
    expect(changed["rate_bps"] == 900_000 and changed["budget_left_bytes"] < left + 50_000, f"{left} bytes were left, and now: {changed}")

taken = socket.socket(type=socket.SOCK_DGRAM)
taken.bind(("127.0.0.1", 0))
configure("iss.toml", **office, link=[f"udp://127.0.0.1:{at}?rate=1mbit", f"udp://127.0.0.1:{taken.getsockname()[1]}"])
expect("cannot open link" in hang_up(issuer), "the issuer took a port that is in use")
publish("deny 17", flags="--urgent")
must("device init new --trust iss/trust.json"), start(f"device run new --trust iss/trust.json --link udp://127.0.0.1:0?peer=127.0.0.1:{at}")
done(until(lambda: active(at="new") == active(at="web") == b"deny 17", 60), f"trucks have {active(at='new')} and {active(at='web')}")
