"""A truck was enrolled by c62db97, which saved a check without its directory. After an upgrade it imports with `--config`, and
later with DATA alone, from another directory.

The check must run beside the config, and take a sound revocation. Instead it rejects it. `--control` enrols with this program.
"""

import os
from pathlib import Path

from rigs.offices import CONTROL, active, done, earlier, last, must, publish, run

must("issuer init iss --stamp-bits 8")
os.mkdir("etc")
Path("etc/check.sh").write_text("grep -q deny\n")
Path("etc/device.toml").write_text(f'data = "{os.getcwd()}/truck"\ntrust = "{os.getcwd()}/iss/trust.json"\ncheck = ["rev=sh check.sh"]\n')
must("device init --config etc/device.toml", None if CONTROL else earlier("DRIFTCAST_C62DB97"))
publish("iss", "rev", "deny 17"), must("issuer export iss parcel"), must("device import --config etc/device.toml parcel")
publish("iss", "rev", "deny 18", "--urgent"), must("issuer export iss parcel")
result = run("device import truck parcel")
done(active("truck", "rev") == "deny 18", f"the truck runs {active('truck', 'rev')!r}; the import says {last(result)!r}")
