"""A truck has a bundle of 100 KB that is three days old. It is published again with --urgent, and then another class has an urgent 110 KB.
Right (B5): the truck has the new one after ten minutes of a beam of 4 kbit/s. With --control the old one is not published again.
Usage: old_bundle_made_urgent_goes_before_a_new_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import earlier, judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

badges, drivers = os.urandom(100_000), os.urandom(110_000)
with earlier(3 * 86400):
    fleet()
    publish("badges", badges)
load_truck()
CONTROL or publish("badges", badges, "--urgent")
publish("drivers", drivers, "--urgent")
judge_ten_minutes(drivers=drivers)
