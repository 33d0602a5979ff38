"""A sensor with `--class own` is on a 4 kbit/s wire. While it was off, N (6) other classes each got a revocation of OTHER (50 KB), and its own
class got a release of SIZE (60 KB; urgent unless OWN=routine), which takes three minutes alone. K scales the rate and the ten minutes.
Right: it has its own release within ten minutes, since its own revocations go first.
With --control the other classes' releases are routine. With V=old each revocation has since been replaced by a routine release, and the sensor is new.
Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

env = os.environ.get
K, N, SIZE, OTHER = int(env("K", 5)), int(env("N", 6)), int(env("SIZE", 60_000)), int(env("OTHER", 50_000))
OLD, RATE = env("V") == "old", f"rate={4 * K}kbit&mtu=256"
LINK = f"udp://127.0.0.1:0?peer=127.0.0.1:7402&{RATE}"
names = ["bans", "cargo", "keys", "tolls", "drivers", "zones", "fuel", "hours", "axles", "ports"][:N]
fleet()
first = os.urandom(1000)
for name in ["own", *names]:
    publish(name, first, "--urgent" * (OLD and not CONTROL and name != "own"))
if not OLD:
    iss = issuer("udp://127.0.0.1:7402")
    sensor = device("sensor", LINK, more="--class own")
    need(until(lambda: has("sensor", "own", first), 60), "no first version")
    time.sleep(3 + 30 / K)
    stop(sensor)
    stop(iss)
for name in names:
    publish(name, os.urandom(OTHER), "" if CONTROL or OLD else "--urgent")
own = os.urandom(SIZE)
publish("own", own, "" if env("OWN") == "routine" else "--urgent")
issuer(f"udp://127.0.0.1:7402?{RATE}")
if env("THEN"):  # A routine release of so many bytes follows the sensor's revocation.
    time.sleep(2)
    publish("own", os.urandom(int(env("THEN"))))
    time.sleep(2)
device("sensor", LINK, more="--class own")
began = time.time()
ok = until(lambda: has("sensor", "own", own), 600 / K)
done(ok, f"after {(time.time() - began) * K:.0f} s at 4 kbit/s (K={K}) the sensor {'has' if ok else 'lacks'} its own release; progress {status('sensor')['classes']['own']['progress']}")
