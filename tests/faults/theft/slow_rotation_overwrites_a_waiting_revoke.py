"""A `rotate` waits for its root key's passphrase. Meanwhile a colleague learns that a delegate's key was stolen, and runs
`revoke --remove KEY`, which waits for signatures. Then the passphrase is given.

The rotation must be refused, or status must go on asking for the revocation. Instead the rotation overwrites the revocation
and takes effect, status has no warning, and a truck takes the thief's bundle. `--control` starts the rotation after the `revoke`.
"""

import os
import pty
import subprocess

from rigs.offices import BIN, CONTROL, ENV, active, done, must, need, procs, publish, run

PHRASE = "correct horse battery staple"
root = must("issuer keygen root.key --passphrase", DRIFTCAST_PASSPHRASE=PHRASE).stdout.strip()
stolen = must("issuer keygen maps.key").stdout.strip()
must(f"issuer init iss --stamp-bits 8 --root-key {root}")
must("issuer sign iss/next-root --key root.key", DRIFTCAST_PASSPHRASE=PHRASE), must("issuer accept iss iss/next-root")
must(f"issuer rotate iss --key root.key --delegate {stolen}=maps", DRIFTCAST_PASSPHRASE=PHRASE)
must("device init truck --trust iss/trust.json")


def revoke():
    need("nothing is revoked" in run(f"issuer revoke iss --remove {stolen}").stderr, "the revocation does not wait for signatures")


CONTROL and revoke()
keyboard, terminal = pty.openpty()
line = ["setsid", "--ctty", "--wait", BIN, *"issuer rotate iss --key root.key".split()]
procs.append(subprocess.Popen(line, env=ENV, stdin=terminal, stdout=subprocess.DEVNULL, stderr=terminal))
shown = b""
while b"assphrase" not in shown and b"error" not in shown:
    shown += os.read(keyboard, 1000)
need(CONTROL or b"error" not in shown, f"no prompt: {shown}")
CONTROL or revoke()
os.write(keyboard, PHRASE.encode() + b"\n")
code, status = procs[-1].wait(60), run("issuer status iss")
is_silent = status.returncode == 0 and not status.stderr

must("issuer export iss parcel"), must("device import truck parcel")
run("issuer join thief --trust iss/trust.json --key maps.key")
publish("thief", "maps", "allow all", "--urgent", how=run), run("issuer export thief forged"), run("device import truck forged")
done(not is_silent, f"rotate exits with {code}; status passes in silence: {is_silent}; the truck runs {active('truck', 'maps')!r}")
