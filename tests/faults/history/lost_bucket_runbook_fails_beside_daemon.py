"""Right: "The bucket was restored or lost" in docs/runbooks.md works as printed, on a machine that runs `issuer run`.

With --control the daemon is stopped first, which the runbook asks only of the other machines, and only if the address has changed.
Usage: lost_bucket_runbook_fails_beside_daemon.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.bucket import CONTROL, Door, done, init, last, link, need, publish, run, start, stop

init()
publish("A", "deny 1")
daemon = start("issuer run A " + link(7001))
time.sleep(2)
Door.objects.clear()
if CONTROL:
    stop(daemon)
need(run("issuer log A").returncode, "the log can still be read")
move = run("issuer move A --state s3://fleet/i")
done(not move.returncode, f"move exits {move.returncode}: {last(move)[:120]}")
