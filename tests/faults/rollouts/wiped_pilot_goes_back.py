"""Trucks are made from one image, so they share a machine id and their paths. Each has a card or a serial number of its own, and a bundle
is staged for half of the fleet. Each then loses its data and its floor, and is enrolled again.
Right: no pilot goes back to the general bundle, and the stage has some trucks and not all. That also holds for devices on one machine.
Clones that nothing tells apart still draw apart, and a truck keeps a draw that it has. With --control nothing is wiped."""

import os
from pathlib import Path

from rigs.base import mounts, private_mounts
from rigs.rollouts import CONTROL, active, done, must, need, publish, remove

TRUCKS, faults = range(20), []
CARD, SERIAL = Path("/sys/bus/mmc/devices/mmc0:0001/cid"), Path("/etc/driftcast/serial")


def mount(options, at):
    need(os.system(f"mount {options} none {at}") == 0, f"cannot cover {at}")
    mounts.append(at)


def runs(name="t"):
    must(f"device init {name} --trust iss/trust.json"), must(f"device import {name} parcel")
    return active(name, "policy")


def new_truck(name="t"):
    remove(name, f"{name}.floor")
    return runs(name)


def check(story, first, again):
    if set(first) != {"general", "staged"} or first != again:
        faults.append(f"{story}: {first.count('staged')} of {len(first)} are pilots, and {sum(map(str.__ne__, first, again))} changed sides")


def on_machine(file, number):
    file.parent.mkdir(parents=True, exist_ok=True), file.write_text(f"truck {number}\n")
    return new_truck(), runs() if CONTROL else new_truck()


private_mounts(), os.mkdir("upper"), os.mkdir("work")
mount("-t tmpfs", "/sys"), mount(f"-t overlay -o lowerdir=/etc,upperdir={os.path.abspath('upper')},workdir={os.path.abspath('work')}", "/etc")
SERIAL.unlink(missing_ok=True), Path("/etc/machine-id").write_text("ab" * 16 + "\n")
must("issuer init iss --stamp-bits 8")
publish("iss", "policy", "general"), publish("iss", "policy", "staged", "--stage 50%"), must("issuer export iss parcel")

drawn = [new_truck(f"old{n}") for n in TRUCKS]
clones = [new_truck() for _ in TRUCKS]
check("clones without an identity", clones, clones)
for file in CARD, SERIAL:
    check(str(file), *zip(*(on_machine(file, n) for n in TRUCKS), strict=True))
check("earlier draws", drawn, [runs(f"old{n}") for n in TRUCKS])
check("one machine", *([(runs if CONTROL else new_truck)(f"t{n}") for n in TRUCKS] for _ in range(2)))
done(not faults, "; ".join(faults) or "no wipe changes a truck's side, and clones draw apart")
