"""Right: after `revoke`, no other decision of the old key ever wins, whatever its date (K8), also after `revoke --without-store`.
A is cut off from the bucket and B is not. A thief with a runner's secrets puts an urgent bundle, dated a day ahead, in the bucket, and then loses
his access. The operator revokes on A without the store, publishes the disputed class there, and copies the new keys to B, all as the command says.
Devices must keep the operator's bundle. With --control, A is back on the bucket before the keys are copied.
CASE=after: the thief's clock is right, B's daemon runs throughout, and he writes just after the operator. CASE=spoilt: the bucket is empty during
a `revoke` without the flag, and the thief fills it again; earlier programs can run this one.
Usage: other_machine_signs_thiefs_release_again.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import shutil
import time

from rigs.bucket import CONTROL, Door, active, device, done, init, join, last, link, must, need, publish, run, start, until

CASE, GOOD, BAD = os.environ.get("CASE"), b"deny 1 and the thief", b"allow the thief"
a, _, thief = init(), join("B"), join("T", roles=("release",))
shutil.move(glob.glob("A/keys/root-*")[0], "root.key")
publish("A", "deny 1"), must("issuer status T")
start(f"issuer run A {link(7001, 7003)}"), device("gateway", 7003)
need(until(lambda: active("gateway") == b"deny 1", 30), "no delivery")
a.cut()


def steal(clock):
    publish("T", BAD, "--urgent --without-store", clock=clock), run("issuer status T"), thief.cut()


start(f"issuer run B {link(7002, 7003)}") if CASE == "after" else steal(86400)
if CASE == "spoilt":
    loot = dict(Door.objects)
    Door.objects.clear(), a.heal()
    revoke = run("issuer revoke A --key root.key --overrule")
    a.cut(), time.sleep(1), Door.objects.update(loot)
else:
    revoke = run("issuer revoke A --key root.key --overrule --without-store")
need("copy the release and heartbeat keys" in revoke.stdout, last(revoke))
publish("A", GOOD, "--urgent --without-store")
need(until(lambda: active("gateway") == GOOD, 30), "the remedy did not go out")
if CASE == "after":
    steal(0)
if CONTROL:
    a.heal(), run("issuer status A")
for key in glob.glob("A/keys/*.key"):
    shutil.copy(key, "B/keys")
if CASE != "after":
    start(f"issuer run B {link(7002, 7003)}")
until(lambda: active("gateway") == BAD, 70 if CASE == "after" else 15)
held = active("gateway")
a.heal(), time.sleep(3)
status = run("issuer status A")
done(held == active("gateway") == GOOD, f"the gateway has {held}, and {active('gateway')} once A is back; status exits {status.returncode}")
