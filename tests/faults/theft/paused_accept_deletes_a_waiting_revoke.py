"""An `accept` is paused after its commit, while it removes the old keys. A colleague runs `revoke`, which waits for signatures.

Once the `accept` has ended, that revocation must still be there to sign and accept. `--control` runs `revoke` after the `accept`.
"""

import glob
import os
import shutil
import signal
import subprocess
from pathlib import Path

from rigs.offices import BIN, CONTROL, ENV, done, last, must, need, procs, run, until

need(shutil.which("strace"), "no strace")
must("issuer init iss --stamp-bits 8")
shutil.move(*glob.glob("iss/keys/root*"), "root.key")
issuer, (old_key,) = os.path.abspath("iss"), glob.glob("iss/keys/release*")
run("issuer rotate iss"), must("issuer sign iss/next-root --key root.key")

Path("trace").touch()
pause = ["strace", "-D", "-f", "-o", "trace", "-P", os.path.abspath(old_key), "-e", "inject=/unlink:signal=STOP:when=1"]
accept = subprocess.Popen([*pause, BIN, "issuer", "accept", issuer, "iss/next-root"], env=ENV, stdout=subprocess.DEVNULL)
procs.append(accept)
need(until(lambda: "stopped by SIGSTOP" in Path("trace").read_text(), 60), "the accept was not paused")


def revoke():
    need("nothing is revoked" in run("issuer revoke iss").stderr, "the revocation does not wait for signatures")


CONTROL or revoke()
need(until(lambda: accept.send_signal(signal.SIGCONT) or accept.poll() == 0, 60), "the accept did not succeed")
CONTROL and revoke()
status = run("issuer status iss")
run("issuer sign iss/next-root --key root.key")
result = run("issuer accept iss iss/next-root")
done("revocation" in status.stderr and "epoch 3" in result.stdout, f"status says {status.stderr!r}; accept says {last(result)!r}")
