"""The class `list` needs two approvers. Thieves publish it with one key each: the release key, the heartbeat key, an approver's, and the
release key from before the panel. Each sends it by UDP, a gateway's push, a beam, capsules alone, a fountain alone, a mirror and a parcel.
So that a thief's programs take his release for good, the script gives them a root of their own, and a witness on each link has that root too.
Right: every witness takes the forgery, and no truck of this program or of 0.2.0 does. What two approvers sign reaches every truck.
Usage: one_key_signs_a_panels_class.py DRIFTCAST, with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import glob
import json
import os
import shutil
import socket
import subprocess
import threading

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rigs import wires
from rigs.panels import make_panel, publish_approved
from rigs.wires import done, has, need, run, start, status, until

THIS, EARLIER = wires.BIN, os.environ.get("DRIFTCAST_8E85C00", "")
need(os.path.isfile(EARLIER), "DRIFTCAST_8E85C00 must name the earlier program")
FIRST, SECOND = b"deny 17\n", os.urandom(600)
# Beside these a slow beam sends capsules, and with many more classes a fountain in their place.
OTHERS = {f"zone{n}": 300 for n in range(10)} | {"maps": 200_000}
MORE = [f"zone{n}" for n in range(10, 50)]
BEAM_PARTS = {"beam": range(256), "capsule": [0x06], "fountain": [0x08, 0x09]}
TWO_WAY = ("udp", "push")
LINKS = ["udp", "push", "beam", "parcel", "capsule", "fountain", "mirror"]


def trucks(signer):
    """A two-way link would tell the former key's programs of the new root, and they would send nothing."""
    pairs = [(kind, link) for kind in ("new", "witness") for link in LINKS] + [("old", link) for link in LINKS[:4]]
    return [(kind, link) for kind, link in pairs if signer != "former" or link not in TWO_WAY]


def publish(at, cls, data, flags="--urgent"):
    open("in", "wb").write(data)
    run(f"issuer publish {at} {cls} in {flags}")


def public(file):
    return bytes.fromhex(json.load(open(file))["public"])


def own_root(key, place):
    """A trust file whose second root lets `key` sign every class, as the release key at `place`."""
    trust = json.load(open("trust.json"))
    sign = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(json.load(open(ROOT))["secret"])).sign
    listed = bytes([place + 1]) + (public(ROOT) + b"\0") * place + public(key) + b"\0"
    fleet, terms = bytes.fromhex(trust["fleet"]), b"\2\1\1\1" + public(ROOT) + listed + public(HEARTBEAT) + b"\0"
    body = terms + b"\1" + public(ROOT) + sign(b"driftcast root 1\0" + fleet + terms)
    head = bytes(4) + b"\x21\0" + sign(b"driftcast statement\0" + fleet + b"\x21\0" + body) + body
    statement = bytes([1, len(head) % 128 + 128, len(head) // 128]) + head
    return dict(trust, roots=[trust["roots"][0], statement.hex()], newest=[])


def broadcast(air, ports):
    while frame := air.recv(65536):
        for (_, link), port in ports.items():
            if frame[0] in BEAM_PARTS.get(link, []):
                air.sendto(frame, ("127.0.0.1", port))


def set_up(signer, base):
    ports = {truck: base + 10 + n for n, truck in enumerate(trucks(signer))}
    wire, uplink, gateway, mirror, sky = (f"127.0.0.1:{base + n}" for n in range(5))
    air = socket.socket(type=socket.SOCK_DGRAM)
    air.bind(("127.0.0.1", base + 4))
    threading.Thread(target=broadcast, args=(air, ports), daemon=True).start()
    own = shutil.copy(f"{signer}/trust.json", f"{signer}.json")
    run(f"device init {signer}-gateway --trust {own}")
    start(f"device run {signer}-gateway --trust {own} --link=udp://{gateway} --link=udp://127.0.0.1:0?peer={uplink} --serve {mirror}")
    for (kind, link), port in ports.items():
        wires.BIN, name = EARLIER if kind == "old" else THIS, f"{signer}-{kind}-{link}"
        trust = own if kind == "witness" else "trust.json"
        run(f"device init {name} --trust {trust}")
        # A truck that offered the panel's release would show the thief's gateway the true root, and it would stop pushing.
        if kind != "witness" and link not in TWO_WAY:
            run(f"device import {name} first.parcel")
        named = {"udp": f"udp://127.0.0.1:{port}?peer={wire}", "push": f"udp://127.0.0.1:0?peer={gateway}", "mirror": f"http://{mirror}"}
        if link != "parcel":
            start(f"device run {name} --trust {trust} --link=" + named.get(link, f"udp://127.0.0.1:{port}?direction=receive"))
    wires.BIN = THIS
    peers = "&".join(f"peer=127.0.0.1:{port}" for (_, link), port in ports.items() if link == "udp")
    beam = f"udp://127.0.0.1:0?peer={sky}&direction=send&rate=4kbit&mtu=256"
    start(f"issuer run {signer} --link=udp://{wire}?{peers} --link=udp://{uplink} --link={beam}")


def has_refused(name):
    """Whether a forgery has reached the truck. One of a former key counts as old, and a mirror's is not counted."""
    wires.BIN = EARLIER if "-old-" in name else THIS
    report, wires.BIN = status(name), THIS
    refused = report["counters"]["refused"]
    is_old = name.startswith("former") and (refused["not_newer"] or name.endswith("mirror"))
    return refused["bad_signature"] or refused["bad_statement"] or is_old


run("issuer init panel --stamp-bits 0")
for folder in ("", ".floor"):
    shutil.copytree("panel" + folder, "former" + folder)
make_panel()
run("issuer rotate panel --panel people=list --allow-class " + ",".join([*OTHERS, *MORE]))
shutil.copy("panel/trust.json", ".")
publish_approved("panel", "list", FIRST)
run("issuer export panel first.parcel")
ROOT, RELEASE, HEARTBEAT = (glob.glob(f"panel/keys/{role}-*")[0] for role in ("root", "release", "heartbeat"))
for thief, key, place in [("release", RELEASE, 0), ("heartbeat", HEARTBEAT, 1), ("approver", "alice", 1)]:
    json.dump(own_root(key, place), open(f"{thief}.json", "w"))
    run(f"issuer join {thief} --trust {thief}.json --key {key} --key {HEARTBEAT}")

SIGNERS = ["panel", "release", "heartbeat", "approver", "former"]
for n, signer in enumerate(SIGNERS):
    run(f"issuer resume {signer}")
    set_up(signer, 7400 + 100 * n)
for signer in SIGNERS:
    has_rows = lambda signer=signer: status(f"{signer}-gateway")["transports"][0]["idle_peers"] == 3
    need(signer == "former" or until(has_rows, 120), f"{signer}'s gateway has nobody to push to")
    (publish_approved if signer == "panel" else publish)(signer, "list", SECOND)
    for name, size in OTHERS.items():
        publish(signer, name, os.urandom(size), "")
    run(f"issuer export {signer} second.parcel")
    for kind in ("new", "witness", "old"):
        program = EARLIER if kind == "old" else THIS
        subprocess.run([program, "device", "import", f"{signer}-{kind}-parcel", "second.parcel"], capture_output=True)

names = [f"{signer}-{kind}-{link}" for signer in SIGNERS for kind, link in trucks(signer)]
takers = [name for name in names if name.startswith("panel") or "witness" in name]
victims = [name for name in names if name not in takers]
lacking = lambda: [name for name in takers if not has(name, "list", SECOND)]
fooled = lambda: [name for name in victims if has(name, "list", SECOND) or not (has(name, "list", FIRST) or name.endswith(TWO_WAY))]
spared = lambda: [name for name in victims if not name.endswith("parcel") and not has_refused(name)]
until(lambda: fooled() or all(name.endswith("fountain") for name in lacking() + spared()), 150)
for signer in SIGNERS:
    for name in MORE:
        publish(signer, name, os.urandom(300), "")
until(lambda: fooled() or not (lacking() or spared()), 150)
if until(fooled, 5) or any(name.startswith("panel") for name in lacking()):
    done(False, f"{fooled()} took a release of one key; {lacking()} lack theirs")
need(not lacking() and not spared(), f"no forgery reached {lacking() + spared()}")
done(True, f"{len(victims)} trucks refused a release of one key, and {len(trucks('panel'))} took that of two approvers")
