"""A `revoke` waits for signatures, and turns out to be a false alarm. The operator runs `issuer abandon`, first on the wrong machine of the bucket.
Right: the wrong machine refuses, and the right one ends the warnings everywhere with the keys unchanged. `--control` has no bucket."""

import glob
import os
import shutil

from rigs.bucket import CONTROL, done, init, join, must, need, run


def warning():
    return [name for name in ("A" if CONTROL else "AB") if "revocation" in run(f"issuer status {name}").stderr]


must("issuer init A --stamp-bits 8") if CONTROL else init()
shutil.move(*glob.glob("A/keys/root*"), "root.key")
trust, none_yet = open("A/trust.json").read(), run("issuer abandon A")
need("nothing is revoked" in run("issuer revoke A").stderr, "the revocation does not wait for signatures")
CONTROL or join("B")
is_guarded = CONTROL or "on that machine" in run("issuer abandon B").stderr
warned, result = warning(), run("issuer abandon A")
warns, is_unchanged = warning(), open("A/trust.json").read() == trust and not os.path.exists("A/next-root")
rotation = run(f"issuer rotate {'A' if CONTROL else 'B'} --key root.key")
done(
    none_yet.returncode and is_guarded and warned == list("A" if CONTROL else "AB") and not (result.returncode or warns or rotation.returncode) and is_unchanged,
    f"with none waiting: {none_yet.stderr!r}; B is refused: {is_guarded}; {warned} warned, and then {warns}; {result.stderr}{rotation.stderr}",
)
