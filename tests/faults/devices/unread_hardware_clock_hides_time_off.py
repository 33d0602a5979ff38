"""A truck has right clocks, and is off for ten hours. It boots with the wall clock at the time that it saved, as when the driver of its
hardware clock is a module. That clock ran meanwhile, and the daemon reads it as ten hours ahead, where it used to agree.
Right: the ages are ten hours or unknown, and `--max-age 1h` fails, as it would with no hardware clock at all.
--control sets the wall clock at the boot.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.machines import Machine
from rigs.rollouts import CONTROL, done, must, need, publish, run, stop, until
from rigs.schedules import policy, status

OFF_S = 36000
truck = Machine()
must("issuer init iss --stamp-bits 8"), must("device init t --trust iss/trust.json")
daemon = truck.daemon("t")
publish("iss", "policy", "general"), must("issuer export iss parcel"), must("device import t parcel", **truck.env)
need(until(lambda: (policy("t", **truck.env).get("confirmed_age_s") or 600) < 600, 60), "the class is not confirmed")
stop(daemon)

truck.set(wall_s=OFF_S if CONTROL else 0, hardware_s=OFF_S)
truck.boot(), truck.daemon("t")
age, code = policy("t", **truck.env)["confirmed_age_s"], run("device status t --max-age 1h", **truck.env).returncode
clock = status("t", **truck.env)["clock"]
done(code == 2, f"after {OFF_S} s off, the clock is {clock} and the class was confirmed {age} s ago; --max-age 1h exits with {code}")
