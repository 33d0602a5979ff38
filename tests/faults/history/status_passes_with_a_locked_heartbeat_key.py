"""The operator protects the keys with `rotate --passphrase`. The daemon has no passphrase, so it signs no heartbeat from then on,
and no truck is confirmed or recovers a lost floor.

`issuer status` must fail or warn, as it does without the heartbeat key. Instead it passes in silence. `--control` gives the daemon
the passphrase.
"""

from rigs.offices import CONTROL, active, done, link, must, need, publish, run, start, until

secret = {"DRIFTCAST_PASSPHRASE": "only for this test"}
must("issuer init iss --stamp-bits 8"), publish("iss", "rev", "deny 17")
must("issuer rotate iss --passphrase", **secret)
start(f"issuer run iss {link(7400)}", **(secret if CONTROL else {}))
must("device init t --trust iss/trust.json"), start(f"device run t --trust iss/trust.json {link(0, 7400)}")


def beats():
    return "heartbeat none" not in " ".join(must("device status t").stdout.split())


need(until(lambda: active("t", "rev"), 120), "no delivery")
need(until(lambda: beats() or "no heartbeat can be sent" in open("iss.log").read(), 120), "the daemon tries no heartbeat")
r = run("issuer status iss", **secret)
done(beats() or r.returncode != 0 or "heartbeat" in r.stderr, f"heartbeats arrive: {beats()}; status gives {r.returncode}, {r.stderr!r}")
