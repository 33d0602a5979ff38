"""An issuer that was once restored reports no theft, if it has published since its directory was stolen.

The issuer is restored, and publishes with `--urgent`, as runbook 7 says. Later a thief copies its directory. The job
publishes, then the thief, and then the job again. The thief's release names one from after the restore, so it cannot be
a forgotten one, and `issuer status` must fail until the key is revoked. `--control` leaves out the restore.
"""

import shutil

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, run, start, until, write
from rigs.conflicts import carry, report, status

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", "deny 1\n")
if not CONTROL:
    shutil.rmtree("A.floor")
publish("A", "deny 1\n", "--urgent")
shutil.copytree("A", "thief")
must("issuer resume thief")
start(f"issuer run A {link(7001, 7002)}")
device("G", 7002, 7001)
publish("A", "deny 1\n# job\n")
need(until(lambda: active("G") == b"deny 1\n# job\n", 30), "the gateway got nothing")

stolen = publish("thief", "allow all\n")["version"]
need(carry("thief", "G").returncode == 0, "the gateway did not take the thief's release")
need(until(lambda: report("A").get("version") == stolen, 30), "the issuer did not hear the thief")
run(f"issuer publish A rev {write('deny 1 # next job')}")
passes, classes = status("A")
done(not passes, f"`issuer status` {'passes' if passes else 'fails'}, with suspected_theft {classes['rev']['suspected_theft']}")
