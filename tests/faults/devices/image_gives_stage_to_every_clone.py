"""A disk image is built from a parcel while a bundle is staged for half of the fleet, and the builder's draw is in that half.

`device adopt --image` makes each clone draw for itself, so those outside the stage must not run the bundle, or the command must
refuse. Instead every clone runs it. `--control` has a builder whose draw is outside.
"""

from rigs.rollouts import CONTROL, copy, done, must, need, publish, run, runs
from rigs.schedules import policy


def build(name):
    must(f"device init {name} --trust iss/trust.json"), must(f"device import {name} parcel")
    return policy(name)["rollout"]["is_in_stage"] != CONTROL


def clone(name):
    copy(image, name), copy(f"{image}.floor", f"{name}.floor"), must(f"device import {name} parcel")
    return not policy(name)["rollout"]["is_in_stage"]


must("issuer init iss --stamp-bits 8")
publish("iss", "policy", "general"), publish("iss", "policy", "staged", "--stage 50%"), must("issuer export iss parcel")
# On one machine, only a device in another place may draw another number.
need(image := next(filter(build, (f"image{n}" for n in range(30))), None), "no builder drew as needed")
if run(f"device adopt {image} --image").returncode:
    done(not CONTROL, "the image is refused")
need(truck := next(filter(clone, (f"clone{n}" for n in range(30))), None), "no clone drew outside the stage")
done(runs(truck) == ["general"], f"a clone outside the stage runs {runs(truck)}, and is {policy(truck)['state']}")
