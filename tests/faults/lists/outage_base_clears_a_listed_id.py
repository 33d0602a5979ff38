"""B loses the bucket. A adds an id as bulk, as for a mass revocation, and a truck lists it. B then adds another as routine.
Right: the truck never calls the first id clear again. With --control B keeps the bucket."""

import time

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, until, write


def check(id):
    return run(f"list check truck cards {id}")


init()
door = join("B")
must(f"list init A cards {write('1')}"), must("issuer status B")
device("truck", 7000)
for port, name in enumerate("AB", 7001):
    start(f"issuer run {name} {link(port, 7000)} --list-batch 2s")
need(until(lambda: check(1).returncode == 1, 60), "the list has not come")
if not CONTROL:
    door.cut()
must("list add A cards 17 --bulk")
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
time.sleep(2)
added = run("list add B cards 18 --routine")
need(added.returncode in (0, 3), added.stderr)
until(lambda: check(18).returncode == 1, 30), time.sleep(2)
answer = check(17)
done(answer.returncode != 0, f"17 is {answer.stdout.strip()}; 18 is {check(18).stdout.strip()}")
