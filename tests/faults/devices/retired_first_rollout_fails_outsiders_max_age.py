"""A class's first bundle is staged for the pilots, and the issuer then retires the class. A truck outside the stage names it.

The truck must show it as `retired`, and pass `--max-age`, as the pilots do. Instead it fails for good, and says that no
release has been heard of. `--control` makes it a pilot.
"""

from rigs.services import CONTROL, active, done, issuer, must, need, publish, run, start, status, until

link, shown = issuer(), lambda: status()["classes"]["policy"]
publish("deny 17")
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --class rev --class policy" + " --group pilots" * CONTROL)
publish("first", "policy", "--stage group:pilots")
need(until(lambda: active() and shown().get("rollout") and bool(active("policy")) == CONTROL, 60), "the stage did not arrive")
must("issuer retire iss policy")
need(until(lambda: not shown().get("rollout"), 60), "the retirement did not arrive")
passes = until(lambda: run("device status t --max-age 1h").ok, 10)
done(passes, f"the class is {shown()['state']}; --max-age passes: {passes}; {must('device status t').stdout.splitlines()[-1]}")
