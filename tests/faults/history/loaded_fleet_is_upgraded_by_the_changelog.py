"""A fleet of 0.2.0 is upgraded by the changelog's steps, one part at a time: two machines of a bucket, a CI runner, two gateways that keep
mirrors, and 32 trucks on every kind of link. Revocations and a routine bundle are published throughout. Two trucks are parked from before
the upgrade until after it. At the end the fleet's oldest program is raised, and a list is used.
Right: a device only ever has a published bundle, whole, and never an earlier one than it had. Its status is true. After each step every
device gets the latest. The new program finds all that the old one stored.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import hashlib
import itertools
import json
import random
import shutil
import threading
import time
from pathlib import Path

from rigs.base import read
from rigs.bucket import Door
from rigs.conflicts import share_keys
from rigs.mirrors import LINK, serve
from rigs.offices import BIN, done, earlier, key, last, link, run, start, stop, until, version

OLD, RADIO = earlier("DRIFTCAST_8E85C00"), "--link=multicast://239.255.74.1:7400?interface=lo"
BEAM = "--link=udp://127.0.0.1:0?peer=127.0.0.1:7030&direction=send&rate=2Mbit"
ISSUERS = {"A": f"{link(7000)} --mirror mirror", "B": link(7001)}
GATEWAYS = {
    "east": f"{link(0, 7000, 7001)} {link(7010)}?rate=50Mbit --mirror mirror {RADIO}",
    "west": f"{link(0, 7000, 7001)} {link(7011)}?rate=50Mbit --serve 127.0.0.1:8081 {BEAM}",
}
KINDS = {
    "east": link(0, 7010),
    "west": link(0, 7011),
    "both": link(0, 7010, 7011),
    "metered": link(0, 7011) + "&budget=50MB",
    "choosy": link(0, 7010) + " --class rev --class cards",
    "radio": RADIO,
    "files": f"--link={LINK}?poll=2s",
    "served": "--link=http://127.0.0.1:8081",
}
TRUCKS = {f"{kind}{number}": flags for number in range(4) for kind, flags in KINDS.items()}
TRUCKS["radio3"], PARKED = "--link=udp://127.0.0.1:7030?direction=receive", ["east3", "files3"]
DEVICES = GATEWAYS | TRUCKS
programs, daemons, env = dict.fromkeys([*ISSUERS, "runner", *DEVICES], OLD), {}, Door("all").env
chance, faults, had = random.Random(1), [], {}
ids, roads = {f"{chance.getrandbits(64):020}" for _ in range(2000)}, chance.randbytes(60_000)
# For each class: the bundles in order, as their hashes; when each was acknowledged; and the hash of each version.
hashes, acknowledged, versions = {"rev": [], "maps": []}, {"rev": [], "maps": []}, {"rev": {}, "maps": {}}
turn, has_ended, step = threading.Lock(), threading.Event(), "the start"


def check(ok, what):
    if faults or not ok:
        has_ended.set()
        done(False, f"at {step}: {faults[0] if faults else what}")


def on(at, line):
    r = run(line, programs[at], **env)
    if r.returncode:
        faults.append(f"`{line}` fails with {Path(programs[at]).name}: {last(r) or r.stdout[-300:]}")
    return r


def launch(name):
    line = f"issuer run {name} {ISSUERS[name]}" if name in ISSUERS else f"device run {name} --trust trust.json {DEVICES[name]}"
    daemons[name] = start(line, programs[name], **env)


def classes_of(name):
    return ["rev"] if name.startswith("choosy") else ["rev", "maps"]


def publish(at, cls):
    global roads
    if at == "runner":
        shutil.rmtree("runner", ignore_errors=True), shutil.rmtree("runner.floor", ignore_errors=True)
        on(at, f"issuer join runner --state s3://fleet/i --trust A/trust.json --key {key('A', 'release')}")
    if cls == "rev":
        ids.add(f"{chance.getrandbits(64):020}")
    else:
        roads = roads[2000:] + chance.randbytes(2000)
    Path("bundle").write_bytes(bundle := "".join(f"{it}\n" for it in sorted(ids)).encode() if cls == "rev" else roads)
    hashes[cls].append(hashlib.sha256(bundle).hexdigest())
    r = on(at, f"issuer publish {at} {cls} bundle" + " --urgent" * (cls == "rev"))
    acknowledged[cls].append(time.time())
    if not r.returncode:
        versions[cls][version(r)] = hashes[cls][-1]


def load():
    for at, cls in zip(itertools.cycle(["A", "B", "runner"]), itertools.cycle(["rev", "rev", "rev", "maps"])):
        with turn:
            if has_ended.is_set():
                return
            publish(at, cls)
        time.sleep(0.5)


def watch():
    while not has_ended.wait(0.1):
        for name, cls in itertools.product(DEVICES, hashes):
            bundle = read(f"{name}/active/{cls}")
            if bundle is None and (name, cls) not in had:
                continue
            digest = hashlib.sha256(bundle or b"").hexdigest()
            if digest not in hashes[cls][had.get((name, cls), 0) :]:
                faults.append(f"{name} had bundle {had.get((name, cls))} of {cls}, and now none, an earlier one or an unknown one")
                return
            had[name, cls] = hashes[cls].index(digest)


def status(name):
    """A device's version and hash of each class. It may not claim that a bundle was the newest after the next was acknowledged."""
    asked, r = time.time(), on(name, f"device status {name} --json")
    check(True, "")
    said = json.loads(r.stdout)
    check(not (said.get("counters") or {}).get("damaged_files"), f"{name} has found damaged files")
    classes = {cls: said["classes"][cls] for cls in classes_of(name)}
    for cls, it in classes.items():
        check(it["sha256"] in hashes[cls], f"{name} reports {it}")
        check(versions[cls].get(it["version"], it["sha256"]) == it["sha256"], f"{name} reports another bundle's version: {it}")
        for later in acknowledged[cls][hashes[cls].index(it["sha256"]) + 1 :][:1]:
            check(it["confirmed_age_s"] is None or asked - it["confirmed_age_s"] < later + 2, f"{name} calls an old bundle confirmed: {it}")
    return {cls: (it["version"], it["sha256"]) for cls, it in classes.items()}


def log(at):
    return [json.loads(line) for line in on(at, f"issuer log {at} --json").stdout.splitlines()]


def is_sound(at):
    r = run(f"issuer status {at} --json", programs[at], **env)
    return r.returncode == 0 and not json.loads(r.stdout)["silent_machines"]


def settle(name):
    """Every running device gets what is published from now on, while the load goes on."""
    global step
    step, began, wanted = name, time.time(), {cls: len(hashes[cls]) for cls in hashes}
    devices = [it for it in DEVICES if it in daemons]
    lacking = lambda: [(it, cls) for it in devices for cls in classes_of(it) if had.get((it, cls), -1) < wanted[cls]]
    check(until(lambda: faults or not lacking(), 150), f"these are behind: {lacking()}")
    took = time.time() - began
    for it in devices:
        status(it)
    print(f"{name}: all had the next releases after {took:.1f} s", flush=True)


def upgrade(name):
    if name in daemons:
        stop(daemons.pop(name))
    look = lambda: status(name) if name in DEVICES else [(it["class"], it["version"], it["sha256"]) for it in log(name) if it.get("class")]
    before, programs[name] = look(), BIN
    check(look() == before, f"the new program does not find on {name} what the old one left")
    launch(name)


on("A", "issuer init A --stamp-bits 8 --state s3://fleet/i")
on("B", f"issuer join B --state s3://fleet/i --trust A/trust.json --key {key('A', 'release')} --key {key('A', 'heartbeat')}")
shutil.copy("A/trust.json", "."), shutil.move(key("A", "root"), "root.key"), serve()
for name in DEVICES:
    on(name, f"device init {name} --trust trust.json")
for name in ISSUERS | DEVICES:
    launch(name)
threading.Thread(target=load, daemon=True).start(), threading.Thread(target=watch, daemon=True).start()
settle("0.2.0")
for name in PARKED:
    stop(daemons.pop(name))

for name in ISSUERS:
    with turn:
        on(name, f"issuer status {name}"), upgrade(name)
    settle(f"issuer {name}")
    with turn:
        check(until(lambda name=name: is_sound(name), 60), f"`issuer status` fails on {name}")
with turn:
    programs["runner"] = BIN
for name in GATEWAYS:
    upgrade(name), settle(f"gateway {name}")
running = [name for name in TRUCKS if name not in PARKED]
for name, half in ("half of the trucks", running[:16]), ("all trucks but the parked", running[16:]):
    list(map(upgrade, half)), settle(name)
for name in PARKED:
    upgrade(name)
settle("the parked trucks")

with turn:
    on("A", "issuer rotate A --key root.key --oldest-program 0.3"), share_keys("A", "B")
settle("the rotation")
with turn:
    has_ended.set()
step = "the list"
on("A", "list init A cards"), on("B", "list add B cards 17")
for name in DEVICES:
    answers = lambda name=name: [run(f"list check {name} cards {it}").returncode for it in (17, 18)]
    check(until(lambda answers=answers: answers() == [1, 0], 150), f"{name} answers {answers()}")
    is_healthy = lambda name=name: run(f"device status {name} --max-age 1h").returncode == 0
    is_latest = lambda name=name: all(digest == hashes[cls][-1] for cls, (_, digest) in status(name).items())
    check(until(lambda a=is_healthy, b=is_latest: a() and b(), 150), f"{name} is behind or fails --max-age")
for name in ISSUERS:
    check(until(lambda name=name: is_sound(name), 60), f"`issuer status` fails on {name}")
    logged = {(it.get("class"), it.get("version")): it.get("sha256") for it in log(name)}
    check(
        all(logged.get((cls, it)) == digest for cls in versions for it, digest in versions[cls].items()),
        f"the log on {name} lacks a release",
    )
on("B", "issuer log B --export log"), on("B", "audit log --trust trust.json")
first = sorted(versions["maps"])[-12:][0]
on("B", f"issuer get B maps got {first}")
check(hashlib.sha256(read("got") or b"").hexdigest() == versions["maps"][first], "an earlier bundle does not open")
done(True, f"{len(DEVICES)} devices were upgraded during {len(hashes['rev'])} revocations and {len(hashes['maps'])} routine releases")
