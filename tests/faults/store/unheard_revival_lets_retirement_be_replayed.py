"""A delegate retires `maps` and revives it, out of the issuer's hearing. A truck that has the revival loses its data and its floor. It then
hears the issuer's fresh heartbeat and the old retirement, but nothing more from the delegate.
Right: it does not show `maps` as retired. In the control the issuer has heard of the revival.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.cluster import CONTROL, active, device, done, link, must, need, publish, run, start, status, stop, until

must("issuer init iss --stamp-bits 8")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate iss --delegate {key}=maps")
shutil.copy("iss/trust.json", ".")
must("issuer join office --trust trust.json --key maps.key")
publish("iss", "rev", b"DENY 17")
publish("office", "maps", b"map 1", "--urgent")
must("issuer retire office maps")
must("issuer export office retirement")
publish("office", "maps", b"map 2")
daemons = [start("issuer run office", link(7410)), device("t", 7401, 7410)]
if CONTROL:
    daemons += [start("issuer run iss", link(7400, 7410)), device("witness", 7402, 7400)]
need(until(lambda: active("witness" if CONTROL else "t", "maps") == active("t", "maps") == b"map 2", 30), "no delivery")
for daemon in daemons:
    stop(daemon)
shutil.rmtree("t")
shutil.rmtree("t.floor")
start("device run t --trust trust.json", link(7401, 7400))
need(until(lambda: '"running"' in run("device status t --json").stdout, 30), "the daemon did not start")
run("device import t retirement")
start("issuer run iss", link(7400, 7401))
need(until(lambda: active("t", "rev"), 150), "no fresh heartbeat came")
is_retired = until(lambda: status("t", "maps").get("state") == "retired", 5)
done(not is_retired, f"the revived class is {status('t', 'maps').get('state')}")
