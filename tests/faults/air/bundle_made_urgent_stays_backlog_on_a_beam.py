"""A bundle of 60 KB is published routinely, and then again with --urgent. Another class has a routine release of 125 KB.
Right (B5): a truck has the urgent one after ten minutes of a beam of 4 kbit/s. With --control it is urgent from the start.
Usage: bundle_made_urgent_stays_backlog_on_a_beam.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

fleet()
publish("badges", b"none")
load_truck()
badges = os.urandom(60_000)
publish("tolls", os.urandom(125_000))
CONTROL or publish("badges", badges)
publish("badges", badges, "--urgent")
judge_ten_minutes(badges=badges)
