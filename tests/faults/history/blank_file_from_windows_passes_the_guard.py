"""A generator fails under Windows PowerShell, whose `>` leaves one empty line in UTF-16. The class has a short list.

A blank file must be refused. Instead it is published, and clears the revocation on the truck. `--control` saves it in UTF-8.
"""

from rigs.base import read
from rigs.offices import CONTROL, done, must, run


def save(text):
    open("list", "wb").write(("\ufeff" + text).encode("utf-8" if CONTROL else "utf-16-le"))


must("issuer init iss --stamp-bits 8"), must("device init t --trust iss/trust.json")
save("deny 17\r\ndeny 42\r\n"), must("issuer publish iss rev list --urgent")
save("\r\n")
r = run("issuer publish iss rev list")
must("issuer export iss parcel"), must("device import t parcel")
done(r.returncode != 0, f"publish exited with {r.returncode}, and the truck has {read('t/active/rev')}")
