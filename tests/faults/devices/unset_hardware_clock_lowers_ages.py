"""A truck's hardware clock is two hours slow. Its wall clock is set right, as by `date -s` or a time service that does not write the
hardware clock, and a heartbeat bears that out. The truck is then off for 2.5 hours, and boots from its hardware clock with no contact.
Right: the daemon read both clocks before, so the ages are 2.5 hours or unknown, and `--max-age 1h` fails.
--control sets the hardware clock too.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.machines import Machine
from rigs.rollouts import CONTROL, done, must, need, publish, run, stop, until
from rigs.schedules import policy, status

OFF_S = 9000
truck = Machine(wall_s=-7200, hardware_s=-7200)
must("issuer init iss --stamp-bits 8"), must("device init t --trust iss/trust.json")
daemon = truck.daemon("t")
truck.set(wall_s=0, hardware_s=0 if CONTROL else -7200)
publish("iss", "policy", "general"), must("issuer export iss parcel"), must("device import t parcel", **truck.env)
need(until(lambda: (policy("t", **truck.env).get("confirmed_age_s") or 600) < 600, 60), "the class is not confirmed")
stop(daemon)

truck.set(wall_s=truck.hardware_s + OFF_S, hardware_s=truck.hardware_s + OFF_S)
truck.boot(), truck.daemon("t")
age, code = policy("t", **truck.env)["confirmed_age_s"], run("device status t --max-age 1h", **truck.env).returncode
clock = status("t", **truck.env)["clock"]
done(code == 2, f"after {OFF_S} s off, the clock is {clock} and the class was confirmed {age} s ago; --max-age 1h exits with {code}")
