"""Right: a conflict's winner is signed again above the loser, however many releases that side has.
A publishes, and the bucket is restored to before that. A runner then publishes 20 times, the last with a clock ten minutes slow.
With --control it publishes three times.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.bucket import CONTROL, Door, active, done, init, join, must, publish, rules, run

init(), join("R", ["release"])
publish("A", rules())
backup = dict(Door.objects)
winner = publish("A", rules("winner"))["version"]
Door.objects.clear(), Door.objects.update(backup)
must("device init truck --trust trust.json")
for n in range(2 if CONTROL else 19):
    publish("R", rules(n))
publish("R", rules("slow"), clock=-600)
must("issuer export R parcel"), must("device import truck parcel")
run("issuer status A")
must("issuer export A parcel"), run("device import truck parcel")
settled = run(f"issuer settle A rev {winner}")
done(active("truck") == rules("winner") and settled.returncode == 0, f"the truck has {active('truck').splitlines()[-1]}, and settle exits {settled.returncode}")
