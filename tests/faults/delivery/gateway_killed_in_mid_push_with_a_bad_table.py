"""A gateway pushes a revocation that no truck hears, and is killed. It comes back with its own table of rows. That is repeated with an
old table, a damaged one, another gateway's and an empty one.
Right: with its own table or the old one, a truck that seldom polls has the revocation long before its next keepalive. With the others, a
truck with default options has it after its next keepalive. With --control the gateway is not killed.
Usage: gateway_killed_in_mid_push_with_a_bad_table.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time
from pathlib import Path

from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, until


def gateway(name, port):
    return device(name, "udp://127.0.0.1:0?peer=127.0.0.1:7000", f"udp://127.0.0.1:{port}")


def table_of(name):
    need(until(lambda: list(Path(name).glob("guests/*")), 20), f"{name} has saved no table")
    return next(Path(name).glob("guests/*"))


fleet()
publish("rev", b"allow all")
issuer("udp://127.0.0.1:7000")
running = gateway("gw", 7402)
gateway("other", 7403)
device("seldom", "udp://127.0.0.1:0?peer=127.0.0.1:7402&confirm=15m&nat=10m")
device("usual", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
device("stranger", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
need(until(lambda: all(has(truck, "rev", b"allow all") for truck in ("seldom", "usual", "stranger")), 20), "no first delivery")
time.sleep(10)  # By then the trucks' links have closed, and their early keepalives are over.
table = table_of("gw")
old, foreign = table.read_bytes(), table_of("other").read_bytes()
damaged = bytes(byte ^ (place % 16 == 15) for place, byte in enumerate(old))
took = {}
for kind, content in {"own": None, "old": old, "damaged": damaged, "foreign": foreign, "empty": b""}.items():
    truck, wait_s = ("seldom", 30) if kind in ("own", "old") else ("usual", 90)
    revocation = f"DENY {kind}".encode()
    drop("udp sport 7402")
    publish("rev", revocation, "--urgent")
    need(until(lambda: has("gw", "rev", revocation), 20), "the gateway has no revocation")
    time.sleep(5)  # A push has twelve rounds, and four are over by then.
    if not CONTROL:
        running.kill()
        running.wait()
        if content is not None:
            table.write_bytes(content)
        running = gateway("gw", 7402)
    need(not has(truck, "rev", revocation), "the truck heard the push")
    drop(None)
    began = time.time()
    if not until(lambda: has(truck, "rev", revocation), wait_s):
        done(False, f"{wait_s} s after a restart with the {kind} table, the {truck} truck lacks the revocation; before that: {took}")
    took[kind] = round(time.time() - began)
    time.sleep(5)
done(True, f"seconds until the truck had the revocation, by table: {took}")
