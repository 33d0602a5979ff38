"""A disk image is built from a parcel while a bundle is staged for half of the fleet, and the builder's draw is in that half.

`device adopt --image` makes each clone draw for itself, so those outside the stage must not run the bundle, or the command must
refuse. Instead every clone runs it. `--control` has a builder whose draw is outside.
"""

from rigs.rollouts import CONTROL, copy, done, must, need, publish, remove, run, runs
from rigs.schedules import policy


def build():
    remove("image", "image.floor"), must("device init image --trust iss/trust.json"), must("device import image parcel")
    return policy("image")["rollout"]["is_in_stage"] != CONTROL


def clone():
    copy("master", "image"), copy("master.floor", "image.floor"), must("device import image parcel")
    return not policy("image")["rollout"]["is_in_stage"]


must("issuer init iss --stamp-bits 8")
publish("iss", "policy", "general"), publish("iss", "policy", "staged", "--stage 50%"), must("issuer export iss parcel")
need(any(build() for _ in range(30)), "no builder drew as needed")
if run("device adopt image --image").returncode:
    done(not CONTROL, "the image is refused")
copy("image", "master"), copy("image.floor", "master.floor")
need(any(clone() for _ in range(30)), "no clone drew outside the stage")
done(runs("image") == ["general"], f"a clone outside the stage runs {runs('image')}, and is {policy('image')['state']}")
