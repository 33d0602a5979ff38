"""A device with `--memory-mb 32` and 64 MB of data has a fixed port, so it keeps its guests as rows. One host becomes 40,000 guests,
each of which claims to know other releases, and so wants a link too.
Right: the device runs on, and its own truck gets the next revocation. In the control the host echoes nothing.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import contextlib
import resource
import socket

from rigs.gateways import WORD, echo, guests
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

GATEWAY, BATCH = ("127.0.0.1", 7402), 50


def limit():
    resource.setrlimit(resource.RLIMIT_DATA, (64_000_000, 64_000_000))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
gateway = device("gw", "udp://127.0.0.1:7402?rate=1000Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more="--memory-mb 32", preexec_fn=limit)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the truck got nothing")
for first in range(10_000, 50_000, BATCH):
    if gateway.poll() is not None:
        done(False, f"the device ended with {gateway.poll()} after {first - 10_000} ports")
    strangers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(BATCH)]
    for port, stranger in enumerate(strangers, first):
        stranger.bind(("127.0.0.2", port))
        stranger.settimeout(0.2)
        stranger.sendto(b"\xf2" + bytes(8), GATEWAY)
    for stranger in strangers:
        with stranger, contextlib.suppress(TimeoutError):
            challenge = stranger.recv(100)
            for frame in [] if CONTROL else [echo(challenge), b"\xf2" + WORD + b"\x0d" + bytes(3)]:
                stranger.sendto(frame, GATEWAY)
publish("rev", b"deny 2\n", "--urgent")
until(lambda: has("truck", "rev", b"deny 2\n") or gateway.poll() is not None, 90)
if gateway.poll() is not None:
    done(False, f"the device ended with {gateway.poll()}")
done(has("truck", "rev", b"deny 2\n"), f"the device runs on, with {guests('gw')} peer(s)")
