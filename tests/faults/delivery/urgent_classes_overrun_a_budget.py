"""A new truck with `budget=300kB` meets a gateway on a loss-free wire of 2 Mbit/s with a round trip of 2 s. Twelve classes of 400 KB have an urgent version.
Right: the wire carries no more than the budget, both ways together. With --control only one class is urgent.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.radios import CONTROL, DIR, Medium, daemon, done, enrol, fleet, give, need, publish, status, until

BUDGET, HEADER, carried = 300_000, 28, []
fleet()
enrol("gw"), enrol("truck")
for number in range(12):
    publish(f"c{number}", os.urandom(400_000), "" if CONTROL and number else "--urgent")
give("gw")
daemon("gw")
daemon("truck", options=f"?budget={BUDGET}")
wire = Medium("wire", 2_000_000, 1_400, overhead=HEADER, delay=1)
wire.tap = lambda _, frame: carried.append(len(frame) + HEADER)
ends = wire.join("gw", f"{DIR}/gw.a", up=False), wire.join("truck", f"{DIR}/truck.a", up=False)
wire.meet(*ends)
wire.raise_(*ends)
is_over = until(lambda: sum(carried) > BUDGET, 60)
until(lambda: False, 10)
link = status("truck")["transports"][0]
need(link["problem"], "the budget holds nothing back")
done(not is_over, f"the wire carried {sum(carried)} bytes on a budget of {BUDGET}; status says that {link['budget_left_bytes']} are left")
