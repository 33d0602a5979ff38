"""A sensor with `--class own` and `budget=1MB&relay=all` has spent its general bucket. Three classes that it does not take get a revocation of 30 KB each.
Then its own class gets one of 30 KB. Nobody is behind the sensor.
Right: the reserve of 70 KB pays for its own. With --control the other three are routine. With V=old the three are routine releases
of classes that once had a revocation, and the sensor first hears of them now.  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

WAIT, OLD = int(os.environ.get("WAIT", 60)), os.environ.get("V") == "old"
LINK = "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=1MB&relay=all"
first, own = os.urandom(2000), os.urandom(30_000)
fleet()
publish("own", first)
issuer("udp://127.0.0.1:7402")
sensor = device("sensor", LINK, more="--class own")
need(until(lambda: has("sensor", "own", first), 20), "no first version")
publish("maps", os.urandom(400_000))
need(until(lambda: "budget" in (status("sensor")["transports"][0]["problem"] or ""), 20), "the budget holds nothing back")
if OLD:
    stop(sensor)
    for name in ["bans", "cargo", "keys"]:
        publish(name, os.urandom(30_000), "" if CONTROL else "--urgent")
        for _ in range(18):
            publish(name, os.urandom(30_000))
    device("sensor", LINK, more="--class own")
    time.sleep(40)
else:
    for name in ["bans", "cargo", "keys"]:
        publish(name, os.urandom(30_000), "" if CONTROL else "--urgent")
        time.sleep(6)
publish("own", own, "--urgent")
began = time.time()
ok = until(lambda: has("sensor", "own", own), WAIT)
seen = status("sensor")
done(ok, f"after {time.time() - began:.0f} s the sensor {'has' if ok else 'lacks'} its revocation; progress {seen['classes']['own']['progress']}; {seen['transports'][0]['problem']!r}")
