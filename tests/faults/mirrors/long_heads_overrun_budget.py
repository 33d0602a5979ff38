"""A truck has a budget of 100 kB a day. Its mirror starts to pad each head to 64,000 bytes, which the format allows.
Right: the link carries no more than its budget. With --control the heads are not padded.
Usage: long_heads_overrun_budget.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, status, until


def carried():
    link = status("truck")["transports"][0]
    return link["sent_bytes"] + link["received_bytes"]


BUDGET = 100_000
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
server = web()
device("truck", f"{LINK}?budget={BUDGET // 1000}kB&poll=2s")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
server.rule = lambda request: "/head" in request.path and request.answer(200, read("mirror/head").ljust(0 if CONTROL else 64_000))
until(lambda: carried() > BUDGET, 60)
done(carried() <= BUDGET, f"the link has carried {carried()} bytes on a budget of {BUDGET}")
