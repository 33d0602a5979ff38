"""A liar sends a beam's listener a rider whose carrier has tree nodes in place of symbols.
Right: the daemon goes on. Only a build with overflow checks shows the fault. With --control the nodes are leaves."""

import time

from rigs.beams import CONTROL, connect, device, done, modem
from rigs.wires import fleet, read

fleet()
truck, height = device("truck", modem("truck")), 0 if CONTROL else 1
rider = bytes(3) + (16 << 13 | 100).to_bytes(3, "little") + bytes(7)
ear = connect("truck", "kind=receive&mtu=256&rate=4000")
time.sleep(1), ear.send(b"frame \x1d\x0d" + rider + bytes([0x20 | height, 0, 0, 0, 1, height]) + bytes(32)), time.sleep(3)
done(b"overflow" not in read("truck.log") and truck.poll() is None, read("truck.log").decode().split("\n   0:")[0][-200:])
