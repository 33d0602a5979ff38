"""The issuer and a delegate each revoke while their clocks show the same hundredth of a second, and their gateways are apart.
The gateways then meet again.
Right: one `issuer status` reports the conflict. With --control the clocks are a second apart."""

import time

from rigs.bucket import CONTROL, active, device, done, envs, link, must, need, publish, start, stop, until
from rigs.conflicts import delegate, report
from rigs.rollouts import clock
from rigs.wires import drop


def revoke(at, gateway, data, date):
    envs[at] = clock(0) | {"TZ": "UTC", "FAKETIME": time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(date))}
    version = publish(at, data, "--urgent")["version"]
    del envs[at]
    need(until(lambda: active(gateway) == data, 60), f"{gateway} lacks {at}'s revocation")
    return version


must("issuer init A --stamp-bits 8"), delegate("D")
start(f"issuer run A {link(7001, 7003)}"), start(f"issuer run D {link(7002, 7004)}")
gateways = device("G", 7003, 7004), device("H", 7004, 7003)
first = publish("D", "deny 1\n", "--urgent")["version"]
need(until(lambda: report("A").get("version") == first, 60), "the issuer did not hear the delegate")
drop("udp sport { 7003, 7004 } udp dport { 7003, 7004 }")
date = int(time.time()) + 2
time.sleep(3)
versions = revoke("A", "G", b"deny 1 2\n", date), revoke("D", "H", b"deny 1 17\n", date + CONTROL)
# A restart ends their offers of the news, as a longer outage would.
[stop(gateway) for gateway in gateways]
device("G", 7003, 7004), device("H", 7004, 7003), time.sleep(10), drop(None)
is_told = until(lambda: any(report(at).get("conflict") for at in "AD"), 100)
done(is_told, f"the versions are {versions}, the gateways have {active('G')} and {active('H')}, and a conflict is reported: {is_told}")
