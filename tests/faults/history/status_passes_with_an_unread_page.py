"""The bucket fails each request for a page of the log, of which a new machine has no copy.
Right: `issuer status` fails there, as `issuer log` does. With --control the bucket gives the page."""

from rigs.bucket import CONTROL, done, init, join, last, publish, run

init()
for number in range(130):
    publish("A", f"road {number}", cls="maps")
door = join("B", ["release"])
door.rule = lambda method, key: 400 if not CONTROL and method == "GET" and "/log/" in key else None
status, log = run("issuer status B"), run("issuer log B")
done(status.returncode == log.returncode == (not CONTROL), f"log exits with {log.returncode}, status with {status.returncode}: {last(status)}")
