"""Two trucks with little room listen to a beam with `newcomers=off`. One runs a staged bundle. Another class's update briefly
needs the room of the general bundle's checkpoint. Then comes a revocation of a few bytes.

The pilot must take it, as the other truck does at once, or must have stayed out of the stage. Instead it needs the whole
bundle again, which never comes. `--control` leaves out the other class's update.
"""

import os
import time

from rigs.base import read
from rigs.rollouts import CONTROL, clock, done, must, need, start, until
from rigs.schedules import policy


def publish(cls, data, flags="", **env):
    open("in", "wb").write(data)
    must(f"issuer publish iss {cls} in {flags}", **env)
    return lambda name: read(f"{name}/active/{cls}") == data


general, yesterday = os.urandom(1_000_000), clock(-86_400)
must("issuer init iss --stamp-bits 8", **yesterday)
for cls, data in (("policy", general[:-10]), ("policy", general), ("maps", os.urandom(2_000_000))):
    publish(cls, data, **yesterday)
must("issuer export iss parcel")
for port, name in enumerate(("pilot", "other"), 7501):
    place = f"{name} --trust iss/trust.json --group {name} --storage-cap-mb 8"
    must(f"device init {place}"), must(f"device import {name} parcel")
    start(f"device run {place} --link=udp://127.0.0.1:{port}?direction=receive")
start("issuer run iss --link=udp://127.0.0.1:0?peer=127.0.0.1:7501&peer=127.0.0.1:7502&direction=send&rate=20Mbit&newcomers=off")
has_staged = publish("policy", general + os.urandom(3000), "--stage group:pilot")
until(lambda: has_staged("pilot"), 30)
if not CONTROL:
    has_maps = publish("maps", os.urandom(2_000_000))
    until(lambda: has_maps("pilot") and has_maps("other"), 40)
time.sleep(2)
has_revocation = publish("policy", general + b"deny 17", "--urgent")
need(until(lambda: has_revocation("other"), 60), "the revocation did not reach the truck outside the stage")
done(
    until(lambda: has_revocation("pilot"), 60), f"the pilot is {policy('pilot')['state']}, with the progress {policy('pilot')['progress']}"
)
