#!/usr/bin/env python3
"""Joins a modem that takes AT commands to a daemon's `--link unix://SOCKET`.

    command_modem.py SOCKET PORT

The commands are made up, in the style of most message modems. Replace them with your modem's:

    AT+SEND=<hex>          sends one message; the modem answers OK or ERROR once it has left
    +RECV: <hex>           a message has arrived
    +SKY: 1 or +SKY: 0     the network is in reach, or is not; AT+SKY? asks
"""

import contextlib
import os
import select
import socket
import sys
import time
import tty

UP = b"up kind=wire&mtu=340&rate=9.6kbit&round-trip=1s"
ASK_EVERY_S = 5


def main(socket_path: str, port_path: str) -> None:
    daemon = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    daemon.connect(socket_path)
    modem = os.open(port_path, os.O_RDWR | os.O_NOCTTY)
    tty.setraw(modem)
    unfinished_line, is_up, ask_at = b"", False, time.monotonic()
    while True:
        # The modem may still be starting, and its word that the sky is back may be garbled.
        if not is_up and time.monotonic() >= ask_at:
            os.write(modem, b"AT+SKY?\r")
            ask_at = time.monotonic() + ASK_EVERY_S
        ready = select.select([daemon.fileno(), modem], [], [], ASK_EVERY_S)[0]
        if daemon.fileno() in ready:
            word, _, rest = daemon.recv(65536).partition(b" ")
            if word != b"frame":
                sys.exit(f"the daemon has closed the link: {rest.decode()}")
            os.write(modem, b"AT+SEND=" + rest.hex().encode() + b"\r")
        if modem in ready:
            received = os.read(modem, 4096) or sys.exit("the modem is gone")
            *lines, unfinished_line = (unfinished_line + received).split(b"\r\n")
            for line in lines:
                if line.startswith(b"+RECV: "):
                    # A line that was garbled on the wire is a lost frame.
                    with contextlib.suppress(ValueError):
                        daemon.send(b"frame " + bytes.fromhex(line.removeprefix(b"+RECV: ").decode()))
                elif line == b"+SKY: 1" and not is_up:
                    is_up = True
                    daemon.send(UP)
                    daemon.send(b"credit 1")
                elif line == b"+SKY: 0":
                    is_up = False
                    daemon.send(b"down no satellite is in view")
                elif line in (b"OK", b"ERROR") and is_up:
                    # The next frame is made only now, so a revocation never waits behind older ones.
                    daemon.send(b"credit 1")


if __name__ == "__main__":
    main(*sys.argv[1:])
