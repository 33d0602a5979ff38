"""B loses the bucket, and takes a mass revocation. A then adds 17, and later 18, with the bucket. A truck hears both.
Right: the truck lists the mass revocation during the outage, and still calls other ids clear until A has signed. It never calls an id
clear that it has listed, even after a restart, and it has them all once the bucket is back. With --control B keeps the bucket."""

import subprocess

from rigs.bucket import BIN, CONTROL, device, done, env, init, join, link, must, need, run, start, stop, until, write

CLEAR, LISTED = 0, 1


def check(id):
    return run(f"list check truck cards {id}").returncode


def add_many(first):
    words, ids = "list add B cards -".split(), "".join(f"{id}\n" for id in range(first, first + 5000))
    added = subprocess.run([BIN, *words], env=env(words), input=ids, capture_output=True, text=True)
    need(added.returncode in (0, 3), added.stderr)
    return until(lambda: check(first + 4999) == LISTED, 90)


init()
door = join("B")
must(f"list init A cards {write('1')}"), must("issuer status B")
truck = device("truck", 7000)
for port, name in enumerate("AB", 7001):
    start(f"issuer run {name} {link(port, 7000)} --list-batch 2s")
need(until(lambda: check(1) == LISTED, 60), "the list has not come")
if not CONTROL:
    door.cut()
if not (add_many(10_000) and until(lambda: check(2) == CLEAR, 60)):
    done(False, f"during the outage, a revoked id gives {check(14_999)} and another {check(2)}")
must("list add A cards 17 --routine")
need(until(lambda: check(17) == LISTED, 60), "17 has not come")
answers = [check(10_000)]
need(add_many(20_000), "the second mass revocation has not come")
answers.append(check(17))
stop(truck), device("truck", 7000)
answers.append(check(17))
door.heal()
is_whole = until(lambda: [check(id) for id in (17, 10_000, 20_000, 2)] == [LISTED] * 3 + [CLEAR], 120)
done(CLEAR not in answers and is_whole, f"the ids of the other machine gave {answers}; all are listed at the end: {is_whole}")
