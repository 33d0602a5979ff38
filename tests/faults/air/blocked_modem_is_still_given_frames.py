"""A beam's KISS modem answers `TXBUF:` honestly, but cannot send for a long time, as under a roof or on a held channel.
Right (L2): its queue stays short, so that a revocation goes first once it can send. With --control the modem sends at 4 kbit/s.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import select
import socket
import time

from rigs.wires import CONTROL, done, fleet, issuer, need, publish

server = socket.create_server(("127.0.0.1", 8001))
server.settimeout(30)
fleet()
publish("maps", os.urandom(100_000))
issuer("kiss://127.0.0.1:8001?direction=send&rate=4kbit&txbuf=on")
modem, queue, unread, began = server.accept()[0], [], b"", time.time()
free_at, early, given = began, 0, 0
while time.time() < began + 230:
    if select.select([modem], [], [], 0.02)[0]:
        *frames, unread = (unread + modem.recv(65536)).split(b"\xc0")
        for frame in frames:
            if frame.startswith(b"\x06TXBUF:"):
                modem.sendall(b"\xc0\x06TXBUF:%d\xc0" % sum(queue))
            elif frame.startswith(b"\x00"):
                queue.append(len(frame) - 1)
                given += 1
    if queue and time.time() >= free_at and (CONTROL or time.time() < began + 10):
        free_at = time.time() + queue.pop(0) / 500
    if time.time() < began + 35:
        early = max(early, len(queue))
need(given > 5, "the beam sent nothing")
done(len(queue) <= early + 3, f"the modem's queue had up to {early} frames by 35 s, and has {len(queue)} after 230 s")
