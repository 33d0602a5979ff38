"""An urgent bundle of 140 KB is followed by an urgent patch of 400 bytes. Another class has a routine release of 125 KB.
Right (B5): a truck has the revocations after ten minutes of a beam of 4 kbit/s. With --control there is no patch.
Usage: patch_puts_an_urgent_bundle_behind_routine.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

fleet()
publish("badges", b"none")
load_truck()
badges = os.urandom(140_000)
publish("tolls", os.urandom(125_000))
publish("badges", badges, "--urgent")
if not CONTROL:
    badges += os.urandom(400)
    publish("badges", badges, "--urgent")
judge_ten_minutes(badges=badges)
