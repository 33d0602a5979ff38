"""A truck has a radio and a mirror. Somebody without a key gives a revocation's statement another stamp, and sends the truck that one frame.
The mirror then comes within reach, and has the genuine statement and its payload.
Right: the truck fetches the revocation from the mirror. With --control the copy keeps its stamp.
Usage: restamped_revocation_is_never_fetched_from_a_mirror.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket

from rigs.beams import copy_of_release
from rigs.wires import device, done, fleet, has, issuer, need, publish, status, until

fleet()
revocation = os.urandom(20_000)
publish("revocations", revocation, "--urgent")
mirror = "http://127.0.0.1:8080/?poll=2s"
device("truck", "udp://127.0.0.1:7600?direction=receive", mirror)
device("other", mirror)
socket.socket(type=socket.SOCK_DGRAM).sendto(copy_of_release(), ("127.0.0.1", 7600))
until(lambda: "revocations" in status("truck")["classes"], 10)
issuer(more="--serve 127.0.0.1:8080")
need(until(lambda: has("other", "revocations", revocation), 90), "the mirror served nobody")
secs = int(os.environ.get("LISTEN_S", 75))
came = until(lambda: has("truck", "revocations", revocation), secs)
done(came, f"within {secs} s after another truck, this one had the revocation: {came}; it is {status('truck')['classes']['revocations']['state']}")
