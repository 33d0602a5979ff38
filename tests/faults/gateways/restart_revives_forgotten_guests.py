"""A truck leaves its gateway for good. Four minutes later the gateway restarts, and after six a revocation is published.
Right: the guest is forgotten 300 s after its last frame, so nothing goes to its old address. In the control there is no restart.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.gateways import Nat, guests
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

GATEWAY = "gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400"
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
gateway, nat = device(*GATEWAY), Nat(7403, 7402)
truck = device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")
time.sleep(6)
stop(truck)
time.sleep(240)
if not CONTROL:
    stop(gateway)
    device(*GATEWAY)
time.sleep(120)
began = time.time()
publish("rev", b"deny 2\n", "--urgent")
need(until(lambda: has("gw", "rev", b"deny 2\n"), 60), "the gateway lacks the revocation")
time.sleep(10)
done(not nat.billed(began), f"{nat.billed(began)} bytes went to an address that had been silent for six minutes; {guests('gw')} guest(s)")
