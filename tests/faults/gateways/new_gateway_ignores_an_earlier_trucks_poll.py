"""A gateway that starts without its DATA gives a truck of 0.2.0 a revocation at that truck's next poll.

With --control, the truck runs this release.
"""

import json
import os
import shutil
import subprocess
import time

from rigs.cluster import BIN, CONTROL, ENV, active, device, done, link, must, need, procs, publish, start, status, until

program = BIN if CONTROL else os.environ.get("DRIFTCAST_8E85C00")
need(program, "DRIFTCAST_8E85C00 is needed")
must("issuer init issuer --stamp-bits 8")
shutil.copy("issuer/trust.json", ".")
publish("issuer", "rev", b"deny 1\n")
start("issuer run issuer", link(7000, 7001))
gateway = device("gateway", 7001)
truck = ["truck", "--trust", "trust.json"]
subprocess.run([program, "device", "init", *truck], env=ENV, capture_output=True, check=True)
procs.append(subprocess.Popen([program, "device", "run", *truck, link(7002, 7001)], env=ENV, stderr=subprocess.DEVNULL))
need(until(lambda: active("truck", "rev"), 30), "the truck has no bundle")
time.sleep(4)

gateway.kill()
gateway.wait()
shutil.rmtree("gateway")
device("gateway", 7001)
revocation = b"deny 1\ndeny 17\n"
publish("issuer", "rev", revocation, "--urgent")
need(until(lambda: active("gateway", "rev") == revocation, 30), "the gateway lacks the revocation")


def has_polled():
    """The gateway's other peer is the issuer."""
    return json.loads(must("device status gateway --json").stdout)["transports"][0]["peers"] == 2


need(until(has_polled, 70), "the truck did not poll")
if until(lambda: active("truck", "rev") == revocation, 10):
    done(True, "the truck got the revocation at its next poll")
done(False, f"10 s after the gateway admitted it, the truck lacks the revocation, and is {status('truck', 'rev')['state']}")
