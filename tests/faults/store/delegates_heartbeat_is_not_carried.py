"""A truck has lost its floor, and is in contact with the issuer. The delegate of `maps` is out of reach of both. A carrier hears the
delegate's fresh heartbeat, and then stays beside the truck. With --beam, the truck listens to the delegate's own one-way link instead.
Right (docs/runbooks.md): the truck gets `maps` back, since a fresh heartbeat of the delegate's is beside it.
In the control the carrier is beside the truck already when the heartbeat comes.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import sys
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, publish, shown, start, stop, until, up

fleet()
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate iss --delegate {key}=maps")
shutil.copy("iss/trust.json", ".")
must("issuer join office --trust trust.json --key maps.key")
publish("rev", "DENY 17")
open("in", "w").write("map 1")
must("issuer publish office maps in --urgent")
must("issuer export office maps.parcel")
for name in "t", "carrier":
    must(f"device init {name} --trust trust.json")
    must(f"device import {name} maps.parcel")
shutil.rmtree("t.floor")
time.sleep(2)
# The carrier and the truck are in contact while this address exists.
MEET = "ip addr add 10.9.9.9/32 dev lo"
BEAM = "--beam" in sys.argv
device("t", "--link=udp://127.0.0.1:7402" + ("?direction=receive" if BEAM else "?peer=10.9.9.9:7405"))
up("t")
time.sleep(2)
issuer()
need(until(lambda: active("t", "rev"), 90), "no fresh heartbeat came")
if BEAM:
    start("issuer run office --link udp://127.0.0.1:7410?peer=127.0.0.1:7402&direction=send&rate=64kbit", log="office.log")
else:
    device("carrier", "--link=udp://0.0.0.0:7405", port=7406, peer=None)
    up("carrier")
    if CONTROL:
        need(os.system(MEET) == 0 and until(lambda: active("carrier", "rev"), 90), "they did not meet")
    office = start("issuer run office --link udp://127.0.0.1:7410?peer=127.0.0.1:7406", log="office.log")
    time.sleep(8)
    stop(office)
    if not CONTROL:
        need(os.system(MEET) == 0 and until(lambda: active("carrier", "rev"), 90), "they did not meet")
ok = until(lambda: active("t", "maps"), 140)
c = shown("t", "maps")
done(bool(ok), f"after up to 140 s of contact, maps is {c.get('state')} ({c.get('note')})")
