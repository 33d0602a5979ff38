"""Right: examples/command_modem.py is a whole adapter, and "a lost answer does not silence the link". The modem is in reach of its network all the time,
and answers every `AT+SKY?`, but the line drops one byte of the first answer. The link must come up within a minute. The control drops nothing.
Run it from the project's root. Usage: lost_sky_answer_silences_example_adapter.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import pty
import select
import subprocess
import sys

ADAPTER = os.path.abspath("crates/driftcast/examples/command_modem.py")

from rigs.wires import CONTROL, device, done, fleet, need, procs, status, until

need(os.path.exists(ADAPTER), "run it from the project's root")
fleet()
device("truck", "unix://modem.sock")
modem, port = pty.openpty()
procs.append(subprocess.Popen([sys.executable, ADAPTER, "modem.sock", os.ttyname(port)]))
need(os.read(modem, 100).startswith(b"AT+SKY?"), "the adapter did not ask for the sky")
os.write(modem, b"\r\n+SKY: 1\r\n" if CONTROL else b"\r\n+SY: 1\r\n")


def is_up():
    if select.select([modem], [], [], 1)[0] and b"AT+SKY?" in os.read(modem, 1000):
        os.write(modem, b"\r\n+SKY: 1\r\n")
    os.write(modem, b"\r\n+RECV: " + bytes(20).hex().encode() + b"\r\n")
    return status("truck")["transports"][0]["up"]


ok = until(is_up, 60)
link = status("truck")["transports"][0]
done(ok, f"link up: {link['up']}; frames from the modem that were dropped: {link['dropped_frames']}; status says {link['problem']!r}")
