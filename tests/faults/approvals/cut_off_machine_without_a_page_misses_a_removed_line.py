"""A machine is cut off from its bucket. One of the recent lines of its log is removed, and so is its copy of an old page.
Right: `issuer log --without-store` or `issuer status --without-store` fails. With --control the page stays."""

import contextlib
from pathlib import Path

from rigs.bucket import CONTROL, done, init, last, must, need, publish, run
from rigs.trail import edited


def remove_line(lines):
    lines[:] = [line for line in lines if line["version"] != hidden]


door, pages = init(), lambda: list(Path().glob("A*/**/log/*"))
for number in range(140):
    if not pages():
        publish("A", f"deny {number}")
hidden = [publish("A", text) for text in ("deny 1 17", "allow all", "deny 17 and 18")][1]["version"]
must("issuer log A"), need(pages(), "the log has no page")
door.cut()
check = lambda: [run(f"issuer {command} A --json --without-store") for command in ("log", "status")]
need(check()[0].returncode == 0, "the sound log fails")
for path in filter(Path.is_file, [*Path("A").iterdir(), *Path("A.floor").iterdir()]):
    with contextlib.suppress(ValueError, KeyError, IndexError):
        path.write_bytes(edited(path.read_bytes(), remove_line))
for page in [] if CONTROL else pages():
    page.unlink()
log, status = check()
need(log.stdout and f'"version":{hidden}' not in log.stdout.replace(" ", ""), f"the line is still there, or there is no log: {last(log)}")
done(log.returncode or status.returncode, f"without a line, log exits with {log.returncode} and status with {status.returncode}: {last(log)}")
