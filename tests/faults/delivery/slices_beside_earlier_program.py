"""A holder sends slices on a radio that it shares with a truck of 0.2.0. On one radio a liar that the
holder cannot hear chops another truck. On a second, a liar that both hear only claims to be chopped.
Right: on both, bundles pass between the two programs each way, the chopped truck gets its bundle, and the false claim leaves the
holder's whole frames at least a quarter of its airtime.
Usage: slices_beside_earlier_program.py DRIFTCAST, with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import os
import threading
import time

from rigs.radios import Medium, daemon, done, fleet, has, must, need, now, publish, until

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
need(EARLIER, "DRIFTCAST_8E85C00 is needed")
SLICE, LABEL, OVERHEAD = 0x10, 0x80, 60
CHOPPED = b"\x11\x00"
# This is the advert of a device that knows no release.
ADVERT = bytes([0x01, 11, 1, 1, 0, 0, 0, 0, 1, 0, 0, 0, 0])
fleet()
revoked = publish("revoked", os.urandom(20_000), "--urgent")
must("issuer export iss first")
zones = publish("zones", os.urandom(5_000))
must("issuer export iss second")


class Radio:
    "A holder and a liar. `sent` has the holder's bytes since its first slice: those of whole frames, and those of slices."

    def __init__(self, name, lie, gap_s):
        self.name, self.sent, self.air = name, [0, 0], Medium("shared", 100_000, 700, overhead=OVERHEAD, loss=0.1)
        self.holder, self.liar, self.air.tap = self.start("holder", parcel="first"), self.air.join("liar"), self.tap
        threading.Thread(target=self.repeat, args=(lie, gap_s), daemon=True).start()

    def start(self, role, program=None, parcel=None):
        must(f"device init {self.name}-{role} --trust trust.json", program)
        if parcel:
            must(f"device import {self.name}-{role} {parcel}", program)
        daemon(f"{self.name}-{role}", program=program)
        return self.air.join(role, f"{self.name}-{role}.a")

    def tap(self, modem, frame):
        is_slice = frame[frame[0] >= LABEL] == SLICE
        if modem is self.holder and (is_slice or self.sent[True]):
            self.sent[is_slice] += len(frame) + OVERHEAD

    def repeat(self, lie, gap_s):
        while True:
            self.air.send(self.liar, lie)
            time.sleep(gap_s)


hidden, false = Radio("hidden", CHOPPED, 0.05), Radio("false", ADVERT + CHOPPED, 0.5)
takers = {radio: radio.start("taker", EARLIER) for radio in (hidden, false)}
givers = {radio: radio.start("giver", EARLIER, "second") for radio in (hidden, false)}
chopped = hidden.start("chopped")
hidden.air.meet(chopped, hidden.liar)
hidden.air.meet(chopped, hidden.holder)
false.air.meet(false.holder, false.liar, takers[false])
wanted = {"hidden-chopped": ("revoked", revoked)}
for name in "hidden", "false":
    wanted |= {f"{name}-taker": ("revoked", revoked), f"{name}-holder": ("zones", zones)}
began, took = now(), {}


def all_have_it():
    for radio in hidden, false:
        if radio.sent[True]:
            radio.air.meet(radio.holder, takers[radio])
            radio.air.meet(radio.holder, givers[radio])
    took.update({name: round(now() - began) for name in wanted if name not in took and has(name, *wanted[name])})
    return len(took) == len(wanted)


is_done = until(all_have_it, 600, 0.1)
shares = [round(radio.sent[True] / max(1, sum(radio.sent)), 2) for radio in (hidden, false)]
done(is_done and shares[1] < 0.75, f"slices took {shares} of the holders' airtime, and bundles came after these seconds: {took}")
