"""A gateway's link to the issuer has `nat=10m` and a round trip of 2.5 s, as a satellite or a cellular modem that must wake has.
Nothing fails or is lost, and a monitor asks for /ready every 40 s.
Right (G8): each answer is 200, since the issuer answers every poll. In the control the round trip is 0.1 s.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import socket
import threading
import time

from rigs.gateways import ready
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

DELAY_S, OFFICE, UPLINK = 0.05 if CONTROL else 1.25, ("127.0.0.1", 7400), ("127.0.0.1", 7404)


def carry():
    path = socket.socket(type=socket.SOCK_DGRAM)
    path.bind(("127.0.0.1", 7403))
    while True:
        data, sender = path.recvfrom(65536)
        threading.Timer(DELAY_S, path.sendto, (data, UPLINK if sender == OFFICE else OFFICE)).start()


threading.Thread(target=carry, daemon=True).start()
fleet()
publish("rev", b"deny 1\n")
office = issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:7404?peer=127.0.0.1:7403&nat=10m", more="--api 127.0.0.1:7401")
need(until(lambda: has("gw", "rev", b"deny 1\n"), 60), "the release did not arrive")
answers = [time.sleep(40) or ready() for _ in range(3)]
need(office.poll() is None, "the issuer ended")
done(set(answers) == {200}, f"asked every 40 s beside a sound issuer, /ready gave {answers}")
