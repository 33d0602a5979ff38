"""On A, `revoke --remove KEY` waits for the root holder. B of the same bucket finishes a plain `revoke`, which keeps that key.

A's status must fail until a revocation has removed the key, and a rotation must work again then. `--control` removes it on B.
"""

import glob
import shutil

from rigs.bucket import CONTROL, done, init, join, must, need, run
from rigs.conflicts import share_keys

init()
stolen = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {stolen}=maps"), shutil.copy("A/trust.json", ".")
shutil.move(*glob.glob("A/keys/root*"), "root.key"), join("B")
need("nothing is revoked" in run(f"issuer revoke A --remove {stolen}").stderr, "the revocation does not wait for signatures")
need("epoch 3" in run("issuer revoke B --key root.key" + f" --remove {stolen}" * CONTROL).stdout, "B did not revoke")
share_keys("B", "A")


def asks():
    status = run("issuer status A")
    return status.returncode != 0 and "issuer revoke" in status.stderr


has_asked = asks()
run(f"issuer revoke A --key root.key --remove {stolen}")
is_over = not asks() and run("issuer rotate A --key root.key").returncode == 0
done(has_asked != CONTROL and is_over, f"status asks for the revocation: {has_asked}; that ends with it: {is_over}")
