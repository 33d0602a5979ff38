"""A truck was enrolled by c62db97, which saved a check without its directory. After an upgrade, an import is started elsewhere.

The check must run beside the config, and so take a sound bundle and reject another. `--control` enrols with this program.
"""

import os
from pathlib import Path

from rigs.offices import CONTROL, active, done, earlier, last, must, publish, run

must("issuer init iss --stamp-bits 8")
os.mkdir("etc")
Path("etc/check.sh").write_text("grep -q deny\n")
Path("etc/device.toml").write_text(f'data = "{os.getcwd()}/truck"\ntrust = "{os.getcwd()}/iss/trust.json"\ncheck = ["rev=sh check.sh"]\n')
must("device init --config etc/device.toml", None if CONTROL else earlier("DRIFTCAST_C62DB97"))
for bundle in ("deny 17", "allow all"):
    publish("iss", "rev", bundle, "--urgent"), must("issuer export iss parcel")
    result = run("device import --config etc/device.toml parcel")
done(active("truck", "rev") == "deny 17", f"the truck runs {active('truck', 'rev')!r}; the last import says {last(result)}")
