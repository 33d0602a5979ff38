"""Right: after each runbook of docs/runbooks.md, run in its printed order while the stolen key stays in use, all trucks have the operator's bundles.

The thief has a copy of the first online keys. He publishes every class, and one of his own, several times a second, and runs a daemon beside the
gateway to the end. A runbook that does not revoke is followed by "The issuer's key was stolen". Then these trucks must hold the operator's bundles and none of the
thief's: one that was always there, one that left with the thief's bundles, and new ones with the old and the new trust file. `issuer status` must pass.
CASE=RUNBOOK[,bucket][,delegate][,routine][,ahead][,mixed] runs one case (mixed: trucks of 0.2.0). Without it four run, or with ALL=1 all 32,
each in a namespace of its own and with the options in MORE. With --control there is no thief.
Usage: runbooks_against_a_stolen_key.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

SELF = os.path.abspath(__file__)
from rigs.bucket import BIN, CONTROL, Door, active, done, has_worked, last, link, must, need, procs, run, start, stop, until, write

ALONE = ["stolen", "overrule", "rotate", "holders", "restore", "restore-unheard", "rebuild", "rebuild-keys", "rebuild-revoke"]
SHARED = ["stolen", "overrule", "rotate", "holders", "outage", "bucket-lost", "runner"]
if "CASE" not in os.environ:
    cases = [c + d for c in ALONE + [c + ",bucket" for c in SHARED] for d in ("", ",delegate")]
    if "ALL" not in os.environ:
        cases = ["overrule,delegate", "restore", "bucket-lost,bucket", "runner,bucket,delegate"]

    def one(case):
        line = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, SELF, BIN, *sys.argv[2:]]
        r = subprocess.run(line, env=dict(os.environ, CASE=case + os.environ.get("MORE", "")), capture_output=True, text=True)
        print(f"{case}: {r.stdout.strip()}", flush=True)
        return r.returncode

    codes = dict(zip(cases, ThreadPoolExecutor(4).map(one, cases)))
    need(1 in codes.values() or not any(codes.values()), "some cases did not run")
    done(not any(codes.values()), f"of {len(cases)} cases these fail: {[c for c in cases if codes[c]]}")

book, *options = os.environ["CASE"].split(",")
BUCKET, DELEGATE = "bucket" in options, "delegate" in options
PATIENCE = 150
want, notes = {}, []


def do(line):
    r = run(line)
    if os.environ.get("VERBOSE"):
        print(f"$ {line} -> {r.returncode}\n{r.stdout}{r.stderr}", flush=True)
    time.sleep(0.7)  # The thief gets a turn between any two steps.
    return r


def step(line):
    r = do(line)
    if r.returncode:
        notes.append(f"`{line}` fails: {last(r)}")
    return r


def publish(cls, flags="", at="A", how=step):
    text = f"operator {cls} {time.time()}\n".encode()
    r = how(f"issuer publish {at} {cls} {write(text)} --json {flags}")
    if has_worked(r):
        want[cls] = text
    return r


def truck(name, port, trust="trust.json"):
    program = os.environ["DRIFTCAST_8E85C00"] if "mixed" in options and name != "late" else BIN
    if not os.path.exists(name):
        subprocess.run([program, *f"device init {name} --trust {trust}".split()], check=True, capture_output=True)
    procs.append(subprocess.Popen([program, *f"device run {name} --trust {trust} {link(port, 7002)}".split()], stderr=subprocess.DEVNULL))
    return procs[-1]


def daemon():
    return start(f"issuer run A {link(7001, 7002)}")


def report(at="A"):
    return json.loads(run(f"issuer status {at} --json").stdout or "{}")


def name_of(line):
    return f"{line['version']}:{line['sha256'][:16]}"


door = Door("A") if BUCKET else None
holders = "".join(f" --root-key {must(f'issuer keygen {k}.key').stdout.strip()}" for k in "abc") + " --threshold 2"
must("issuer init A --stamp-bits 8" + " --state s3://fleet/i" * BUCKET + holders * (book == "holders"))
if book == "holders":
    must("issuer sign A/next-root --key a.key"), must("issuer sign A/next-root --key c.key"), must("issuer accept A A/next-root")
else:
    shutil.move(glob.glob("A/keys/root-*")[0], "root.key")
KEY = "--key a.key --key b.key" if book == "holders" else "--key root.key"
if DELEGATE:
    must(f"issuer rotate A {KEY} --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
    must("issuer join M --trust A/trust.json --key maps.key")
    publish("maps", "--urgent", at="M", how=must)
    start(f"issuer run M {link(7003, 7002)}")
OWN = ["rev", "permits"]
good = {cls: json.loads(publish(cls, how=must).stdout) for cls in OWN}
shutil.copy("A/trust.json", ".")
shutil.copytree("A/keys", "loot")
KEYS = " ".join(f"--key {k}" for k in glob.glob("loot/*.key"))
shutil.copytree("A", "backup")
if book == "runner":
    Door("R"), must(f"issuer join R --state s3://fleet/i --trust trust.json --key {glob.glob('loot/release*')[0]}")
    good["permits"] = json.loads(publish("permits", at="R", how=must).stdout)
issuer = daemon()
must("device init gateway --trust trust.json")
start(f"device run gateway --trust trust.json {link(7002)}")
truck("near", 7010)
away = truck("away", 7011)
need(until(lambda: all(active(t, c) == want[c] for t in ("near", "away") for c in want), PATIENCE), "the fleet did not start")

thief, ending = ["T"], threading.Event()
STOLEN = OWN[: 1 if book == "runner" else 2] + ["maps"] * DELEGATE + ["extra"]
clock = 86400 * 365 * ("ahead" in options)


def steal():
    while not ending.wait(0.1):
        for cls in STOLEN:
            run(f"issuer publish {thief[0]} {cls} {write(f'thief {time.time()}')} --allow-shrink" + " --urgent" * ("routine" not in options), clock)


if not CONTROL:
    must(f"issuer join T --trust trust.json {KEYS}"), must("issuer resume T")
    if book == "runner":
        thief[0], thiefs_door = "W", Door("W")
        must(f"issuer join W --state s3://fleet/i --trust trust.json {KEYS}")
    start("issuer run T --link=udp://127.0.0.1:7004?peer=127.0.0.1:7002&direction=send&rate=1Mbit", clock)
    threading.Thread(target=steal, daemon=True).start()
    need(until(lambda: all((active("away", c) or b"").startswith(b"thief") for c in STOLEN), PATIENCE), "the thief got nowhere")
stop(away)


def new_root(line):
    """A restored issuer that has never rotated asks for the operator's word."""
    r = do(line)
    return do(f"{line} --unheard") if "pass --unheard" in r.stderr else r


def revoke(flags=""):
    if book != "holders":
        return new_root(f"issuer revoke A {KEY} {flags}")
    do(f"issuer revoke A {flags}"), step("issuer sign A/next-root --key b.key"), step("issuer sign A/next-root --key c.key")
    return do("issuer accept A A/next-root")


def settle(r):
    """Settles exactly the classes that the command names."""
    for cls in OWN + ["maps", "extra"]:
        if re.search(rf"\b{cls}\b", r.stderr):
            at = "M" if cls == "maps" else "A"
            need(until(lambda at=at: report(at)["epoch"] == report()["epoch"], PATIENCE), "the delegate lacks the new root")
            publish(cls, "--urgent", at) if cls in want else step(f"issuer retire A {cls} --urgent")


def lose(*dirs):
    stop(issuer)
    for d in dirs:
        shutil.rmtree(d)


def hear():
    daemon()
    need(until(lambda: report().get("doubt") == "none", PATIENCE), "the doubt does not end")


if book == "rotate":
    do(f"issuer rotate A {KEY}")
elif book == "restore":
    lose("A", "A.floor"), shutil.copytree("backup", "A"), hear()
    [publish(c, how=do).returncode and publish(c, "--urgent", how=do) for c in OWN]
elif book == "restore-unheard":
    lose("A", "A.floor"), shutil.copytree("backup", "A")
    [publish(c, "--unheard") for c in OWN], daemon(), time.sleep(2)
elif book.startswith("rebuild"):
    lose("A", "A.floor"), step("issuer join A --trust trust.json " + KEYS * (book == "rebuild-keys")), hear()
    if book == "rebuild":
        new_root(f"issuer rotate A {KEY}")
    if book != "rebuild-revoke":
        [publish(c, how=do).returncode and publish(c, "--urgent", how=do) for c in OWN]
elif book == "outage":
    door.cut(), publish("rev", "--urgent --without-store", how=do), step("issuer export A p.parcel --without-store"), door.heal()
    do("issuer status A").returncode and publish("rev", "--urgent", how=do)
elif book == "bucket-lost":
    Door.objects.clear()
    do("issuer log A").returncode and step("issuer move A --state s3://fleet/i")
    do("issuer status A"), [publish(c, "--urgent", how=do) for c in OWN]
if book == "runner":
    if not CONTROL:
        thiefs_door.rule, thief[0] = lambda *_: 403, "T"
    [step(f"issuer dismiss A {it['id']}") for it in report()["silent_machines"] if it["name"].endswith("/W")]
    do("issuer revoke A --dry-run")
    r = revoke(f"--overrule --trust permits={name_of(good['permits'])}")
    if r.returncode:
        rollback = f"issuer rollback A rev {name_of(good['rev'])} --urgent"
        # Every urgent version after the last good one is the thief's.
        step(" ".join([rollback, *re.findall(r"--undo [\d,]+", do(f"{rollback} --dry-run").stderr)]))
        r.stderr = r.stderr.replace("rev", "")
    settle(r)
else:
    settle(revoke("--overrule" * (book == "overrule")))
truck("away", 7011), truck("late", 7012), truck("new", 7013, "A/trust.json")


def wrong():
    held = {(t, c): active(t, c) for t in ("gateway", "near", "away", "late", "new") for c in [*want, "extra"]}
    return {f"{t}/{c}": (data or b"nothing")[:8].decode() for (t, c), data in held.items() if data != want.get(c)}


# The issuer may hear the thief's last releases only after the revocation, and its status then names their classes.
until(lambda: settle(do("issuer status A")) or not wrong(), PATIENCE), time.sleep(3)
status = do("issuer status A")
notes += [f"{it['class']} is not confirmed" for it in report()["classes"] if it["class"] in OWN and not it["vouched"]]
ending.set(), time.sleep(0.5)
notes += [run(f"device status {name} --json").stdout for name in {place.split("/")[0] for place in wrong()}]
done(not wrong() and not status.returncode and not notes, f"wrong: {wrong()}; status exits {status.returncode} {last(status)}; {notes}")
