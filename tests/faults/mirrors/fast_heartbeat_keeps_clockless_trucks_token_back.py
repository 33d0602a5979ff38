"""As fast_heartbeat_locks_clockless_truck_out_of_tls, but the truck's link has a token.
Right: the truck accepts the certificate, which is valid, and gets the revocation. With --control the issuer's clock is two days fast."""

import runpy
from pathlib import Path

from rigs.base import DIR

Path(DIR, "token").write_text("only-for-tests")
runpy.run_module("fast_heartbeat_locks_clockless_truck_out_of_tls", {"OPTIONS": "&token=token"})
