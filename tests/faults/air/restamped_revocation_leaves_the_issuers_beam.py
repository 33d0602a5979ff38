"""While the issuer's daemon is paused, a revocation is published and carried off in a parcel. Somebody without a key gives its statement
another stamp, and sends that to the issuer's two-way link. The daemon goes on, and hears the copy before it reads its own.
Right: its beam brings the revocation. With --control the copy keeps its stamp.
Usage: restamped_revocation_leaves_the_issuers_beam.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import signal
import socket
import subprocess

from rigs.beams import copy_of_release
from rigs.wires import BIN, device, done, fleet, has, issuer, need, publish, stop, until

fleet()
old = os.urandom(2000)
new = old + os.urandom(500)
publish("revocations", old)
device("truck", "udp://127.0.0.1:7600?direction=receive")
links = "udp://127.0.0.1:7000", "udp://127.0.0.1:0?peer=127.0.0.1:7600&direction=send&rate=64kbit"
daemon = issuer(*links)
need(until(lambda: has("truck", "revocations", old), 60), "the beam brought nothing")
until(lambda: False, 3)
daemon.send_signal(signal.SIGSTOP)
publish("revocations", new, "--urgent")
socket.socket(type=socket.SOCK_DGRAM).sendto(copy_of_release(), ("127.0.0.1", 7000))
daemon.send_signal(signal.SIGCONT)
if until(lambda: has("truck", "revocations", new), 70):
    done(True, "the beam brought the revocation")
stop(daemon)
issuer(*links)
came = until(lambda: has("truck", "revocations", new), 30)
code = subprocess.run([BIN, "issuer", "status", "iss"], capture_output=True).returncode
done(False, f"the beam did not bring the revocation in 70 s; after a restart it did: {came}; `issuer status` exits with {code}")
