"""As fast_heartbeat_keeps_clockless_trucks_token_back, but the mirror wants the token for all files but its heartbeats.
Right: the truck gets the correction without its token, and then the revocation with it.
With --control the issuer's clock is two days fast."""

import runpy
from pathlib import Path

from rigs.base import DIR

Path(DIR, "token").write_text("only-for-tests")
GUARD = "location /mirror/heartbeats {} location / { if ($http_authorization != 'Bearer only-for-tests') { return 401; } }"
runpy.run_module("fast_heartbeat_locks_clockless_truck_out_of_tls", {"OPTIONS": "&token=token", "GUARD": GUARD})
