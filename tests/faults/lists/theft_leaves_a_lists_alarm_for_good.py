"""A thief with the release key, and no bucket, gives a gateway a list of his own. The issuer, which uses a bucket, revokes the key, and then runs `list resume` as its status asks.
Right: `issuer status` passes in the end. With --control nothing is stolen."""

import glob
import time

from rigs.bucket import CONTROL, device, done, init, last, link, must, need, run, start, until, write

init(), must(f"list init A cards {write('1')}"), device("gw", 7000), start(f"issuer run A {link(7001, 7000)} --list-batch 2s")
need(until(lambda: run("list check gw cards 1").returncode == 1, 60), "the list has not come")
must(f"issuer join thief --trust A/trust.json --key {glob.glob('A/keys/release-*')[0]}")
must("list add A cards 2 --bulk"), must("list add A cards 3")
if not CONTROL:
    must(f"list resume thief cards {write('66')}", 60), run("issuer export thief parcel", 60), run("device import gw parcel")
    need(run("list check gw cards 66").returncode == 1, "the theft has not worked")
must("list add A cards 4"), time.sleep(5)
run(f"issuer revoke A --key {glob.glob('A/keys/root-*')[0]} --unheard"), time.sleep(8)
must("list resume A cards")
done(until(lambda: run("issuer status A").returncode == 0, 20), f"status says: {last(run('issuer status A'))}")
