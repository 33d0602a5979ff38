"""The issuer's keys have a passphrase, and its daemon runs in a terminal where nobody answers the prompt. A token that hangs
would do the same. The daemon relays releases, and signs no heartbeat.

`issuer status` must fail if the daemon's heartbeat key does not sign. Instead it passes, with no warning, two heartbeat periods on.
`--control` answers the prompt.
"""

import os
import pty
import subprocess
import time

from rigs.offices import BIN, CONTROL, ENV, active, done, link, must, need, procs, publish, run, start, until

PHRASE = "correct horse battery staple"
must("issuer init iss --stamp-bits 8 --passphrase", DRIFTCAST_PASSPHRASE=PHRASE)
must("device init truck --trust iss/trust.json")
publish("iss", "rev", "deny 17", DRIFTCAST_PASSPHRASE=PHRASE)

keyboard, terminal = pty.openpty()
line = ["setsid", "--ctty", BIN, "issuer", "run", "iss", link(7400)]
procs.append(subprocess.Popen(line, env=ENV, stdin=terminal, stdout=terminal, stderr=terminal))
shown = b""
while b"assphrase" not in shown:
    shown += os.read(keyboard, 1000)
CONTROL and os.write(keyboard, PHRASE.encode() + b"\n")
start(f"device run truck --trust iss/trust.json {link(7401, 7400)}")
need(until(lambda: active("truck", "rev"), 30), "the truck did not get the release")


def is_heard():
    return "none" not in next(it for it in must("device status truck").stdout.splitlines() if it.startswith("heartbeat"))


is_right = until(lambda: time.sleep(1) or is_heard() or run("issuer status iss").returncode == 1, 125)
status = run("issuer status iss")
done(is_right, f"the truck has a heartbeat: {is_heard()}; status exits with {status.returncode} and says {status.stderr!r}")
