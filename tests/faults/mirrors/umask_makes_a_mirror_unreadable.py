"""The issuer's daemon runs under umask 077. Right: a web server's user can read every file of the mirror. With --control the umask is 022."""

import os
from pathlib import Path

from rigs.bucket import CONTROL, done, link, must, need, publish, start, until

must("issuer init A --stamp-bits 8"); publish("A", "x", "--urgent")
os.umask(0o022 if CONTROL else 0o077)
start(f"issuer run A --mirror site/www {link(7400)}")
need(until(lambda: os.path.exists("site/www/head"), 20), "no mirror")
served = [Path("site"), *Path("site").rglob("[!.]*")]
closed = [str(it) for it in served if it.stat().st_mode & 7 != (5 if it.is_dir() else 4)]
done(not closed, f"{len(served)} files and folders, of which these are closed to others: {closed}")
