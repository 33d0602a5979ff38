"""B loses the bucket and adds 17, which a truck lists. A rotates the keys, and adds 18 by a command, which has not read B's file.
Right: the truck never calls 17 clear and `issuer status` fails, until B has the bucket and the new keys. With --control A does not rotate."""

import glob
import shutil

from rigs.bucket import CONTROL, device, done, init, join, link, must, need, run, start, stop, until, write


def check(id):
    return run(f"list check truck cards {id}")


init(), (door := join("B"))
must(f"list init A cards {write('1')}"), must("issuer status B")
lines = [f"issuer run {name} {link(port, 7000)} --list-batch 1h" for name, port in (("A", 7001), ("B", 7002))]
device("truck", 7000)
daemons = [start(line) for line in lines]
need(until(lambda: check(1).returncode == 1, 60), "the list has not come")
door.cut(), run("list add B cards 17")
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
need(until(lambda: "suspected theft" in run("issuer status A").stderr, 60), "A has not overheard it")
[stop(daemon) for daemon in daemons]
CONTROL or must(f"issuer rotate A --key {glob.glob('A/keys/root-*')[0]}")
must("list add A cards 18"), start(lines[0])
need(until(lambda: check(18).returncode == 1, 60), "18 has not come")
if until(lambda: check(17).returncode == 0, 10) or run("issuer status A").returncode == 0:
    done(False, f"17 is {check(17).stdout.strip()}, and status says: {run('issuer status A').stderr}")
[shutil.copy(key, "B/keys") for key in glob.glob("A/keys/*.key") if "root-" not in key]
door.heal(), start(lines[1])
until(lambda: check(17).returncode == 0 or check(99).returncode == 0, 120)
is_right = [check(id).returncode for id in (17, 18, 99)] == [1, 1, 0]
done(is_right and until(lambda: run("issuer status A").returncode == 0, 60), f"after the outage 17 is {check(17).stdout.strip()}, and 99 is {check(99).stdout.strip()}")
