"""The issuer hears one delegate replace another's revocation unknowingly, and reports nothing.

Two delegates share a class, and carry parcels to the gateway. The first revokes. The second publishes twice without
knowing of that, and its release says so. Only the issuer hears both, so `issuer status` must report the conflict. With
`--control` the second publishes only once.
"""

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, start, until
from rigs.conflicts import carry, delegate, report, status


def deliver(at, text):
    version = publish(at, text, "--urgent")["version"]
    need(until(lambda: carry(at, "G").returncode == 0, 20), "the gateway took no parcel")
    need(until(lambda: report("A").get("version") == version, 30), "the issuer did not hear the delegate")


must("issuer init A --stamp-bits 8")
delegate("D", "E")
start(f"issuer run A {link(7001, 7002)}")
device("G", 7002, 7001)
deliver("E", "deny 1\n")
must("issuer join D2 --trust E/trust.json --key D.key")
deliver("D2", "deny 1 17\n")
need(status("A")[0], "there is a conflict already")
if not CONTROL:
    publish("E", "deny 1 2\n", "--urgent")
deliver("E", "deny 1 2 3\n")
is_silent = status("A")[0] and not until(lambda: not status("A")[0] or b"17" in active("G"), 70)
done(not is_silent, f"the gateway has {active('G')}, and `issuer status` {'passes' if is_silent else 'fails'}")
