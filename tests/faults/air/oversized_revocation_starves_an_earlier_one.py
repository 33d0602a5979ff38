"""A revocation of 40 KB is a quarter of an hour old when another class gets one of 900 KB, which a beam of 4 kbit/s cannot bring in ten minutes.
Right (B5): a truck that listens for ten minutes has the smaller one. With --control the large release is routine.
Usage: oversized_revocation_starves_an_earlier_one.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import earlier, judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

small = os.urandom(40_000)
with earlier(2000):
    fleet()
    publish("badges", b"none")
load_truck(1000)
with earlier(900):
    publish("badges", small, "--urgent")
publish("list", os.urandom(900_000), "" if CONTROL else "--urgent")
judge_ten_minutes(badges=small)
