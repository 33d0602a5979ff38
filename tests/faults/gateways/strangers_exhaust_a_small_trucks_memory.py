"""A truck has `--memory-mb 32`, and the system allows it 64 MB of data. One host that can reach its UDP port echoes a cookie from each of
16,000 ports, and so becomes that many guests.
Right: the truck runs on, and takes the next revocation. In the control the host only polls, and echoes nothing.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import resource
import socket

from rigs.gateways import Nat, echo, guests
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, until


def limit():
    resource.setrlimit(resource.RLIMIT_DATA, (64_000_000, 64_000_000))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
truck = device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403", more="--memory-mb 32", preexec_fn=limit)
nat = Nat(7403, 7400)
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the truck got nothing")
for count, port in enumerate(range(10_000, 26_000), 1):
    with socket.socket(type=socket.SOCK_DGRAM) as stranger:
        stranger.bind(("127.0.0.2", port))
        stranger.settimeout(0.2)
        stranger.sendto(b"\xf2" + bytes(8), nat.truck)
        try:
            challenge = stranger.recv(100)
        except TimeoutError:
            if truck.poll() is not None:
                break
            continue
        if not CONTROL:
            stranger.sendto(echo(challenge), nat.truck)
publish("rev", b"deny 2\n", "--urgent")
until(lambda: has("truck", "rev", b"deny 2\n") or truck.poll() is not None, 60)
if truck.poll() is not None:
    done(False, f"the truck ended with {truck.poll()} after {count} ports: {read('truck.log').decode().splitlines()[-2:]}")
done(has("truck", "rev", b"deny 2\n"), f"the truck runs on, with {guests('truck')} peer(s)")
