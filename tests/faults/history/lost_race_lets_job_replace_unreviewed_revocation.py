"""With both machines cut off, a routine release replaces a revocation that nobody has reviewed.

A runner revokes. A, which is cut off, publishes twice. B, which is cut off too, hears only the second and revokes on top
of it. Then B's job reaches the bucket, and loses one race there to a publication of another class. The job must be
refused, or `issuer status` must fail once both are back. `--control` leaves out the other publication.
"""

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, publish, run, start, stop, until, write
from rigs.conflicts import carry, report, status

a, b, _ = init(), join("B"), join("R", ["release"])
publish("A", "deny 1\n")
must("issuer status B")
a.cut(), b.cut()
publish("R", "deny 1 17\n", "--urgent")
publish("A", "deny 1 2\n", "--urgent --without-store")
heard = publish("A", "deny 1 2 3\n", "--urgent --without-store")["version"]
device("G", 7001, 7002)
need(until(lambda: carry("A", "G", "--without-store").returncode == 0, 20), "the gateway took no parcel")
daemon = start(f"issuer run B {link(7002, 7001)}")
need(until(lambda: report("B", "--without-store").get("version") == heard, 90), "B did not hear the gateway")
stop(daemon)
publish("B", "deny 1 2 3 4\n", "--urgent --without-store")


def race(method, key):
    if method == "PUT" and not CONTROL:
        b.heal()
        publish("R", "a map\n", "--urgent", cls="maps")


b.rule = race
job = run(f"issuer publish B rev {write('deny 1 2 3 4 # routine')}")
a.heal()
run("issuer status A")
passes = status("A")[0] and status("B")[0]
done(job.returncode != 0 or not passes, f"the job exited with {job.returncode}, and `issuer status` {'passes' if passes else 'fails'}")
