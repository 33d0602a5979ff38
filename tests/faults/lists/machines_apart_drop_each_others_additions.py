"""B loses the bucket, and then both do. A and B take urgent additions in turn, and a truck hears both.
Right: the truck soon lists all of them, the machines then stop signing, and after the outage it calls other ids clear again.
With --control they keep the bucket."""

import json
import time

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, until, write

CLEAR, LISTED, added = 0, 1, []


def check(id):
    return run(f"list check truck cards {id}").returncode


def ever(test, secs):
    end = time.time() + secs
    while not (is_so := test()) and time.time() < end:
        time.sleep(0.1)
    return is_so


def has_rested():
    version = lambda: json.loads(run("list check truck cards 1 --json").stdout)["version"]
    before = version()
    time.sleep(8)
    return version() == before


doors = init(), join("B")
must(f"list init A cards {write('1')}"), must("issuer status B")
device("truck", 7000)
for port, name in enumerate("AB", 7001):
    start(f"issuer run {name} {link(port, 7000)} --list-batch 1h")
need(until(lambda: check(1) == LISTED, 60), "the list has not come")
for door, names in zip(reversed(doors), ("BA", "AB")):
    if not CONTROL:
        door.cut()
    for name in names:
        added.append(f"{name}{len(added)}")
        need(run(f"list add {name} cards {added[-1]}").returncode in (0, 3), "the id was not added")
        if not ever(lambda: {*added} <= {*run("list export truck cards").stdout.split()}, 90):
            done(False, f"{added} give {[check(id) for id in added]}")
is_quiet = ever(has_rested, 90)
[door.heal() for door in doors]
is_whole = ever(lambda: [check(id) for id in (2, *added)] == [CLEAR] + [LISTED] * len(added), 120)
done(is_quiet and is_whole, f"the machines stopped signing: {is_quiet}; the list is whole at the end: {is_whole}")
