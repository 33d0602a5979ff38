"""A thief with the release key, a fast clock and no bucket gives a gateway a list of his own. The issuer, which uses a bucket, signs a base, and then revokes the key.
Right: the daemon does not sign the same base over and over. After the revocation `issuer status` passes with no further command. With --control nothing is stolen."""

import glob
import time

from rigs.bucket import CONTROL, device, done, init, last, link, log_of, must, need, run, start, until, write

init(), must(f"list init A cards {write('1')}"), device("gw", 7000), start(f"issuer run A {link(7001, 7000)} --list-batch 2s")
need(until(lambda: run("list check gw cards 1").returncode == 1, 60), "the list has not come")
must(f"issuer join thief --trust A/trust.json --key {glob.glob('A/keys/release-*')[0]}")
if not CONTROL:
    must(f"list resume thief cards {write('66')}", 600), run("issuer export thief parcel", 600), run("device import gw parcel")
    need(until(lambda: "suspected theft" in run("issuer status A").stderr, 60), "the theft has not worked")
must("list add A cards 2 --bulk")
need(until(lambda: run("list check gw cards 2").returncode == 1, 60), "the base has not come")
before = len(log_of("A"))
time.sleep(20)
repeats = sum(line.get("class") == "cards" for line in log_of("A")[before:])
run(f"issuer revoke A --key {glob.glob('A/keys/root-*')[0]} --unheard")
has_ended = until(lambda: run("issuer status A").returncode == 0 and run("list check gw cards 66").returncode == 0, 60)
done(has_ended and repeats <= 2, f"{repeats} bases had no change to bring, and status says: {last(run('issuer status A'))}")
