"""The config names the issuer's directory, as the package's does. The operator halts with `rollback ISSUER CLASS` and `--config`.

The command line beats the config, as it does for `publish`, so the rollout must be halted. Instead the directory is taken for
the class, and the class for a version. `--control` leaves out `--config`.
"""

from rigs.offices import CONTROL, done, must, publish, run

open("issuer.toml", "w").write('issuer = "iss"\n')
config = "" if CONTROL else "--config issuer.toml"
must("issuer init iss --stamp-bits 8")
publish("iss", "policy", "general", config), publish("iss", "policy", "staged", f"--stage 5% {config}")
r = run(f"issuer rollback iss policy --urgent {config}")
done(r.returncode == 0, f"the halt exited with {r.returncode}: {r.stderr.splitlines()[0]}")
