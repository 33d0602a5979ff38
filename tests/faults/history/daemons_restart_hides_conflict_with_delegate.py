"""An issuer with a bucket never reports a lost revocation, if its daemon hears of the loss as it starts.

The issuer revokes in a delegated class. The delegate, which has no daemon, publishes twice without knowing of that, and
carries the second release to the gateway while the issuer's daemon is stopped. The bucket answers in 50 ms. Once the daemon
runs again, `issuer status` must report the conflict. With `--control` the parcel comes after the daemon has started.
"""

import time

from rigs.bucket import CONTROL, active, device, done, init, link, need, publish, start, stop, until
from rigs.conflicts import carry, delegate, report, status

door = init()
delegate("D")
daemon = start(f"issuer run A {link(7001, 7002)}")
device("G", 7002, 7001)
first = publish("D", "deny 1\n", "--urgent")["version"]
need(until(lambda: carry("D", "G").returncode == 0, 20), "the gateway took no parcel")
need(until(lambda: report("A").get("version") == first, 30), "the issuer did not hear the delegate")
publish("A", "deny 1 17\n", "--urgent")
need(until(lambda: active("G") == b"deny 1 17\n", 30), "the gateway did not take the issuer's revocation")
stop(daemon)

publish("D", "deny 1 2\n", "--urgent")
newest = publish("D", "deny 1 2 3\n", "--urgent")["version"]
door.rule = lambda *_: time.sleep(0.05)
if not CONTROL:
    carry("D", "G")
start(f"issuer run A {link(7001, 7002)}")
time.sleep(8)
carry("D", "G")
need(until(lambda: report("A").get("version") == newest, 60), "the issuer did not hear the delegate again")
is_silent = status("A")[0] and not until(lambda: not status("A")[0] or b"17" in active("G"), 70)
done(not is_silent, f"the gateway has {active('G')}, and `issuer status` {'passes' if is_silent else 'fails'}")
