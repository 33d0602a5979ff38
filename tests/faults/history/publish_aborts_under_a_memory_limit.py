"""`publish` is given 30 MB of noise, under a limit of 80 MB on its data.
Right: it publishes, or refuses with exit status 1. With --control there is no limit."""

import os
import resource

from rigs.approvers import attempt
from rigs.base import ENV
from rigs.wires import CONTROL, done, fleet


def limit():
    resource.setrlimit(resource.RLIMIT_DATA, (80_000_000, 80_000_000))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


fleet()
open("in", "wb").write(os.urandom(30_000_000))
r = attempt("issuer publish iss maps in", env=ENV, preexec_fn=None if CONTROL else limit)
done(r.returncode in (0, 1), f"publish ends with {r.returncode}: {r.stderr[:150]!r}")
