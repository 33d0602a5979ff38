"""A stranger echoes a gateway's cookie, and sends it junk of twice its daily budget. Right: a truck still gets a routine release of 50 KB.
With --control the stranger sends no junk.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import time
from contextlib import suppress

from rigs.gateways import WORD, echo
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

CHALLENGE, GATEWAY = 0xF0, ("127.0.0.1", 7402)
fleet()
issuer("udp://127.0.0.1:7401")
device("gateway", "udp://127.0.0.1:7402?budget=1MB", "udp://127.0.0.1:0?peer=127.0.0.1:7401")
stranger = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
stranger.settimeout(1)


def is_admitted():
    stranger.sendto(b"\xf2" * 9, GATEWAY)
    with suppress(TimeoutError):
        if (reply := stranger.recv(2000))[0] == CHALLENGE:
            stranger.sendto(echo(reply), GATEWAY)
    return status("gateway")["transports"][0]["peers"] == 1


def has_flooded():
    for _ in range(100):
        stranger.sendto(b"\x7f" * 1396 + WORD, GATEWAY)
        time.sleep(0.001)
    return status("gateway")["transports"][0]["received_bytes"] > 2_000_000


need(until(is_admitted, 60), "the gateway did not admit the stranger")
need(CONTROL or until(has_flooded, 120), "the gateway did not take the junk")
publish("maps", bundle := os.urandom(50_000))
need(until(lambda: has("gateway", "maps", bundle), 120), "the gateway did not get the release")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
done(until(lambda: has("truck", "maps", bundle), 600), f"the truck has {status('truck')['classes'].get('maps', {}).get('version')}")
