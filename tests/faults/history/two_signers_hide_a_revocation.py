"""Right: if a delegate replaces the issuer's revocation without having heard of it, `issuer status` names a conflict.

Both have published the class before, and the delegate's releases are carried. The issuer revokes, and the delegate publishes a routine
and an urgent release. With --control it publishes only the urgent one."""

import shutil

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, until, version


def carry(release):
    must("issuer export M parcel")
    must("device import truck parcel")
    need(until(lambda: str(version(release)) in run("issuer status A").stdout, 60), "the issuer did not hear the delegate")


must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
must(f"issuer rotate A --key root.key --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join M --trust A/trust.json --key maps.key")
must("device init truck --trust A/trust.json")
start("device run truck --trust A/trust.json " + link(7002))
start("issuer run A " + link(7001, 7002))
need(until(lambda: '"heartbeat_age_s":null' not in (run("device status truck --json").stdout or '"heartbeat_age_s":null'), 60), "no start")
carry(publish("M", "maps", "allow all", "--urgent"))

publish("A", "maps", "deny 17", "--urgent")
need(until(lambda: active("truck", "maps") == "deny 17", 60), "the revocation did not arrive")
if not CONTROL:
    publish("M", "maps", "allow all, and more")
carry(publish("M", "maps", "deny 18", "--urgent"))
is_told = until(lambda: "conflict" in run("issuer status A").stderr, 20)
done(is_told, f"the truck has {active('truck', 'maps')!r}, and the issuer names {'a' if is_told else 'no'} conflict")
