"""A wrong step of 2 KB in a bundle of 170 KB is rolled back with --urgent, for which a truck needs only the statement. The truck also lacks
another class's revocation of 60 KB, which is a quarter of an hour old. The issuer's daemon starts afterwards, with a beam of 4 kbit/s.
Right (B5): the truck has both after ten minutes. With --control there is no wrong step and no rollback.
Usage: small_rollback_beams_its_checkpoint_as_urgent.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import earlier, judge_ten_minutes, load_truck
from rigs.wires import CONTROL, fleet, publish

good, badges = os.urandom(170_000), os.urandom(60_000)
with earlier(86_400):
    fleet()
    publish("tolls", good)
    CONTROL or publish("tolls", good + os.urandom(2000))
load_truck(1000)
with earlier(900):
    publish("badges", badges, "--urgent")
CONTROL or publish("tolls", good, "--urgent")
judge_ten_minutes(badges=badges, tolls=good)
