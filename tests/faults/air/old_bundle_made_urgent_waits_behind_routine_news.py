"""A truck lacks a bundle of 60 KB that is three days old. It is published again with --urgent. Another class has a routine release of 125 KB.
Right (B5): the truck has the urgent one after ten minutes of a beam of 4 kbit/s. With --control it is new.
Usage: old_bundle_made_urgent_waits_behind_routine_news.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import earlier, judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

badges, days_s = os.urandom(60_000), 3 * 86400
with earlier(days_s + 60):
    fleet()
    publish("badges", b"none")
load_truck(days_s + 30)
with earlier(days_s):
    CONTROL or publish("badges", badges)
publish("tolls", os.urandom(125_000))
publish("badges", badges, "--urgent")
judge_ten_minutes(badges=badges)
