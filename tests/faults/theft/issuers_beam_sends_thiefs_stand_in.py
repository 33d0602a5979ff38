"""Right: a release that the issuer suspects to be a thief's stays off its beams (K6).
A thief with the issuer's release key signs a bundle of a delegated class, and the issuer hears it: `suspected theft`. The delegate hears it too and
publishes a large bundle, of which the issuer hears only the start. The issuer's beam now carries the thief's bundle, and a truck that
hears nothing but that beam activates it. With --control the delegate does not publish.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, stop, until, version

must("issuer init A --stamp-bits 8")
must(f"issuer rotate A --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join M --trust A/trust.json --key maps.key")
must(f"issuer join thief --trust A/trust.json --key {key('A', 'release')}")
for name in "gateway", "truck":
    must(f"device init {name} --trust A/trust.json")
start("issuer run A " + link(7001, 7002) + " --link=udp://127.0.0.1:0?peer=127.0.0.1:7403&direction=send&rate=64kbit&mtu=256")
start("device run truck --trust A/trust.json --link=udp://127.0.0.1:7403?direction=receive")
GATEWAY = "device run gateway --trust A/trust.json " + link(7002, 7001)
gateway = start(GATEWAY)
publish("M", "maps", "the delegate's", "--urgent")
must("issuer export M parcel"), time.sleep(1), must("device import gateway parcel")
need(until(lambda: active("truck", "maps") == "the delegate's", 60), "the beam does not work")
theft = publish("thief", "maps", "the thief's" + " " * 80 + os.urandom(1000).hex(), "--urgent")
must("issuer export thief loot"), must("device import gateway loot")
need(until(lambda: "suspected theft" in run("issuer status A").stderr, 30), "the theft is not seen")
office = start("issuer run M " + link(7003, 7002))
need(until(lambda: str(version(theft)) in run("issuer status M").stdout, 30), "the delegate did not hear the thief")
time.sleep(10)
stop(office)
need(active("truck", "maps") == "the delegate's", "the beam sent the thief's bundle at once")
stop(gateway)
if not CONTROL:
    publish("M", "maps", os.urandom(300_000).hex(), "--urgent")
    must("issuer export M parcel"), must("device import gateway parcel")
start(GATEWAY + "&rate=8kbit")
is_taken = until(lambda: active("truck", "maps") == "the thief's", 60)
done(not is_taken, f"the truck, which hears only the issuer's beam, has {active('truck', 'maps')!r}; theft is {'still' if 'suspected theft' in run('issuer status A').stderr else 'not'} suspected")
