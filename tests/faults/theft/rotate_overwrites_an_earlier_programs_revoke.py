"""A `revoke` of 007dd0e waits for its root holder, and the issuer is upgraded. `rotate` must leave the file alone, and `revoke`
must still work. `--control` proposes the revocation with this program.
"""

import shutil

from rigs.offices import CONTROL, done, earlier, key, must, need, run

old = None if CONTROL else earlier("DRIFTCAST_007DD0E")
must("issuer init iss --stamp-bits 8", old)
shutil.move(key("iss", "root"), "root.key")
need("nothing is revoked" in run("issuer revoke iss", old).stderr, "the revocation does not wait for signatures")
waiting = open("iss/next-root", "rb").read()
run("issuer rotate iss")
is_kept = open("iss/next-root", "rb").read() == waiting
revoke = run("issuer revoke iss --key root.key")
done(is_kept and revoke.returncode == 0, f"rotate keeps the file: {is_kept}; revoke then exits with {revoke.returncode}")
