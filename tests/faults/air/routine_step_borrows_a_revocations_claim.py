"""A class gets a routine step of 90 KB, which a truck has, and then a revocation of a few bytes. Another class gets a revocation of 120 KB.
Right (B5): after ten minutes of a beam of 4 kbit/s the truck has both revocations. With --control there is no routine step.
Usage: routine_step_borrows_a_revocations_claim.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import earlier, judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

tolls = os.urandom(400_000)
with earlier(86_400):
    fleet()
    publish("tolls", tolls)
if not CONTROL:
    tolls += os.urandom(90_000)
    publish("tolls", tolls)
load_truck()
urgent = {"tolls": tolls + b"deny driver 7\n", "badges": os.urandom(120_000)}
for it in urgent.items():
    publish(*it, "--urgent")
judge_ten_minutes(**urgent)
