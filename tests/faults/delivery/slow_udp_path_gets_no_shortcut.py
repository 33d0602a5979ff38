"""A truck reaches its gateway by UDP over a loss-free path of 4 kbit/s, with the manual's links, which measure their medium. A revocation adds a line to
a list, and a routine release then adds 400 KB. The gateway has had both. Right: the truck has the revocation in WAIT seconds.
With --control the truck's link is told `rate=4kbit`.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import threading

from rigs.radios import CONTROL, Medium, done, enrol, fleet, give, has, need, now, publish, start, state, until

WAIT = int(os.environ.get("WAIT", 600))
path = Medium("wire", 4_000, 1_400, overhead=28)


def end(port):
    "Takes a daemon's datagrams onto the path, behind a queue of 20, and gives it those from the other end."
    sock, modem = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), path.join(str(port))
    sock.bind(("127.0.0.1", port + 100))
    modem.on_frame = lambda _, frame: sock.sendto(frame, ("127.0.0.1", port))

    def carry():
        while frame := sock.recv(70_000):
            if len(modem.queue) < 20:
                path.send(modem, frame)
                path.bell[0].send(b".")

    threading.Thread(target=carry, daemon=True).start()
    return modem


path.meet(end(7402), end(7403))
fleet()
first = publish("rev", os.urandom(20_000))
enrol("gw"), enrol("truck"), give("gw", "truck")
start("issuer run iss --link udp://127.0.0.1:7000", "iss")
start("device run gw --trust trust.json --link udp://127.0.0.1:0?peer=127.0.0.1:7000 --link udp://127.0.0.1:7402", "gw")
good = [first + b"DENY 17", first + b"DENY 17" + os.urandom(400_000)]
for data, flags in zip(good, ["--urgent", ""]):
    publish("rev", data, flags)
    need(until(lambda: has("gw", "rev", data), 20), "the gateway is behind")
start("device run truck --trust trust.json --link udp://127.0.0.1:7403?peer=127.0.0.1:7503" + "&rate=4kbit" * CONTROL, "truck")
began = now()
ok = until(lambda: any(has("truck", "rev", data) for data in good), WAIT, 0.5)
done(ok, f"after {now() - began:.0f} s the truck {'has' if ok else 'lacks'} the revocation; {state('truck', 'rev')['progress']}")
