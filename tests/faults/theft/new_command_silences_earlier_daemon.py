"""Right: if the program is replaced while 0.2.0's `issuer run` still runs, a revocation goes out.

That is an upgrade by `cargo install`, or by the package without systemd. With --control the daemon is of this release.
Usage: new_command_silences_earlier_daemon.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.offices import CONTROL, active, done, earlier, link, must, need, publish, run, start, until

OLD = earlier("DRIFTCAST_8E85C00")
must("issuer init A --stamp-bits 8", OLD)
publish("A", "revocations", "deny 1", program=OLD)
must("device init gateway --trust A/trust.json")
start("device run gateway --trust A/trust.json " + link(7002))
start("issuer run A " + link(7001, 7002), None if CONTROL else OLD)
need(until(lambda: active("gateway", "revocations"), 30), "the gateway got nothing")
sent = publish("A", "revocations", "deny 17", "--urgent", how=run)
has_arrived = until(lambda: active("gateway", "revocations") == "deny 17", 15)
status = run("issuer status A")
done(has_arrived, f"publish exits {sent.returncode}, status {status.returncode} {status.stderr!r}; the gateway has {active('gateway', 'revocations')!r}")
