"""Right: examples/command_modem.py is a whole adapter, on a medium where frames may be lost. The serial line drops one byte of a
`+RECV:` line. That may cost the frame, but the link must stay up. The control drops nothing. Run it from the project's root.
Usage: one_bad_byte_ends_example_adapter.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import pty
import subprocess
import sys
import time

ADAPTER = os.path.abspath("crates/driftcast/examples/command_modem.py")

from rigs.wires import CONTROL, device, done, fleet, need, procs, status, until

need(os.path.exists(ADAPTER), "run it from the project's root")
fleet()
device("truck", "unix://modem.sock")
modem, port = pty.openpty()
adapter = subprocess.Popen([sys.executable, ADAPTER, "modem.sock", os.ttyname(port)], stderr=subprocess.PIPE, text=True)
procs.append(adapter)
need(os.read(modem, 100).startswith(b"AT+SKY?"), "the adapter did not ask for the sky")
os.write(modem, b"\r\n+SKY: 1\r\n")
need(until(lambda: status("truck")["transports"][0]["up"], 10), "the link did not come up")
frame = bytes(20).hex().encode()
os.write(modem, b"\r\nOK\r\n\r\n+RECV: " + (frame if CONTROL else frame[1:]) + b"\r\n\r\n+RECV: " + frame + b"\r\n")
time.sleep(3)
link = status("truck")["transports"][0]
last_words = "it still runs" if adapter.poll() is None else adapter.stderr.read().splitlines()[-1]
done(link["up"] and link["received_frames"] > 0, f"link up: {link['up']}, frames received: {link['received_frames']}; the adapter: {last_words}")
