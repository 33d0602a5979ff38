"""The issuer makes a routine release. A delegate that has not heard of it makes two, and the issuer hears only the second.
Right: `issuer status` names a conflict. With --control the issuer hears both."""

import shutil

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, until, version


def carry(release):
    must("issuer export M parcel"), must("device import truck parcel")
    need(until(lambda: str(version(release)) in run("issuer status A").stdout, 60), "the issuer did not hear the delegate")


must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
must(f"issuer rotate A --key root.key --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join M --trust A/trust.json --key maps.key"), must("device init truck --trust A/trust.json")
start("device run truck --trust A/trust.json " + link(7002)), start("issuer run A " + link(7001, 7002))
need(until(lambda: '"heartbeat_age_s":null' not in (run("device status truck --json").stdout or '"heartbeat_age_s":null'), 60), "no start")
carry(publish("M", "maps", "road 1", "--urgent"))
publish("A", "maps", "road 1")

publish("A", "maps", "road 1, and the issuer's")
need(until(lambda: active("truck", "maps") == "road 1, and the issuer's", 60), "the issuer's release did not arrive")
first = publish("M", "maps", "road 1 2")
CONTROL and carry(first)
carry(publish("M", "maps", "road 1 2 3"))
is_told = until(lambda: "conflict" in run("issuer status A").stderr, 20)
done(is_told, f"the truck has {active('truck', 'maps')!r}, and the issuer names {'a' if is_told else 'no'} conflict")
