"""A new truck listens to a loss-free 32 kbit/s beam, which carries a list of 300 KB in a minute and a half. The list gains ten bytes twice a
second, so its checkpoint is replaced about twice a minute. Right: the truck has some version within ten minutes, since the edits take little of
the beam. With --control the edits end after the first 50, and the checkpoint stays.
Usage: beam_newcomer_starts_again.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, issuer, need, publish, status

bundle = os.urandom(300_000)
fleet()
publish("list", bundle)
device("truck", "udp://127.0.0.1:7403?direction=receive")
issuer("udp://127.0.0.1:0?peer=127.0.0.1:7403&direction=send&rate=32kbit&mtu=1400")
began, edits, seen = time.time(), 0, {}
while time.time() < began + 600 and not seen.get("version"):
    if not (CONTROL and edits >= 50) and edits < 2 * (time.time() - began):
        bundle += os.urandom(10)
        publish("list", bundle)
        edits += 1
    else:
        time.sleep(0.2)
    seen = status("truck")["classes"].get("list", {})
secs = time.time() - began
need(CONTROL or edits > secs, f"only {edits} edits were published in {secs:.0f} s")
done(bool(seen.get("version")), f"after {secs:.0f} s and {edits} edits the truck has version {seen.get('version')}; progress {seen.get('progress')}")
