"""B's clock is fast. It loses the bucket, adds 17, which a truck lists, and stops. A runner then signs more additions than the history keeps.
Right: the truck does not call 17 clear, `issuer status` fails, and 17 is listed once B is back. With --control B's clock is right."""

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, stop, until, write


def check(id):
    return run(f"list check truck cards {id}")


fast_s, standby = 0 if CONTROL else 600, f"issuer run B {link(7002, 7000)} --list-batch 1h"
init(), (door := join("B")), join("runner", ["release"])
must(f"list init A cards {write('1')}"), must("issuer status B"), must("issuer status runner")
device("truck", 7000), start(f"issuer run A {link(7001, 7000)} --list-batch 1h")
daemon = start(standby, fast_s)
need(until(lambda: check(1).returncode == 1, 60), "the list has not come")
door.cut(), run("list add B cards 17", fast_s)
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
need(until(lambda: "suspected theft" in run("issuer status runner").stderr, 60), "A has not told the bucket")
stop(daemon)
for id in range(100, 180):
    must(f"list add runner cards {id}")
need(until(lambda: check(179).returncode == 1, 60), "179 has not come")
if check(17).returncode == 0 or run("issuer status A").returncode == 0:
    done(False, f"17 is {check(17).stdout.strip()}, and status says: {run('issuer status A').stderr}")
door.heal(), start(standby, fast_s)
done(until(lambda: all(check(id).returncode == 1 for id in (17, 100, 179)), 60), f"after the outage 17 is {check(17).stdout.strip()}")
