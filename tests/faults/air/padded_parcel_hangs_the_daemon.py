"""Whoever carries a genuine parcel of 64 classes adds 65,000 empty payloads, which are 130 kB, and sums it again. That takes no key.
The daemon's relaying thread then hashes each of them for every payload in every plan, and for long does little else.
Right (H2, H3, C16, D14): the import succeeds, and costs the daemon under 20 s of processor time. Without the junk it costs about 1 s.
With --control the same 130 kB are one junk payload.
Usage: padded_parcel_hangs_the_daemon.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import hashlib
import os
import subprocess

from rigs.radios import uint
from rigs.wires import BIN, CONTROL, device, done, fleet, procs, publish, read, run, until


def number(at):
    end = next(i for i in range(at, at + 10) if body[i] < 128) + 1
    return sum((byte & 127) << 7 * i for i, byte in enumerate(body[at:end])), end


fleet()
for n in range(64):
    publish(f"zone{n:02}", os.urandom(900))
run("issuer export iss parcel")
body = read("parcel")[:-32]
statements, at = number(18)
for _ in range(statements):
    pieces, at = number(at)
    for _ in range(pieces):
        at = sum(number(at))
count, rest = number(at)
junk = uint(count + 1) + uint(130_000) + bytes(130_001) if CONTROL else uint(count + 65_000) + bytes(130_000)
padded = body[:at] + junk + body[rest:]
open("parcel", "wb").write(padded + hashlib.sha256(padded).digest())
truck = device("truck", "udp://127.0.0.1:7000")
procs.append(command := subprocess.Popen([BIN, "device", "import", "truck", "parcel"], stdout=subprocess.DEVNULL))
spent = lambda: sum(map(int, read(f"/proc/{truck.pid}/stat").split()[13:15])) / os.sysconf("SC_CLK_TCK")
until(lambda: command.poll() is not None or spent() > 20, 400)
done(command.poll() == 0 and spent() <= 20, f"the daemon has spent {spent():.0f} s, and the import's exit code is {command.poll()}")
