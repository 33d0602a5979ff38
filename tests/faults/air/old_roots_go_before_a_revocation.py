"""The keys were rotated 60 times yesterday, and a truck has every root. A revocation of 150 KB goes out on a beam of 4 kbit/s.
Right (B5): the truck has it after ten minutes. With --control there was one rotation.
Usage: old_roots_go_before_a_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import earlier, judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish, run

with earlier(86_400):
    fleet()
    for _ in range(1 if CONTROL else 60):
        run("issuer rotate iss")
    publish("badges", b"none")
load_truck()
revocation = os.urandom(150_000)
publish("badges", revocation, "--urgent")
judge_ten_minutes(badges=revocation)
