"""As restored_issuer_clears_a_forgotten_addition, but the issuer's clock was an hour fast when it last signed the base, before the backup.
Right: the truck never calls 17 clear. With --control the clock is always right."""

import shutil
import time

from rigs.bucket import CONTROL, device, done, link, must, need, run, start, stop, until, write


def check(id):
    return run(f"list check truck cards {id}")


must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", ".")
must(f"list init A cards {write('1')}"), must("list add A cards 2 --bulk", 0 if CONTROL else 3_600)
for folder in ("A", "A.floor"):
    shutil.copytree(folder, folder + ".backup")
device("truck", 7000)
issuer = start(f"issuer run A {link(7001, 7000)}")
must("list add A cards 17")
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
stop(issuer)
for folder in ("A", "A.floor"):
    shutil.rmtree(folder), shutil.copytree(folder + ".backup", folder)
for id in (18, 19):
    must(f"list add A cards {id}")
run("issuer export A out.parcel")
imported = run("device import truck out.parcel")
need(until(lambda: check(19).returncode == 1, 30), f"19 has not come: {imported.stderr}")
time.sleep(1)
answer = check(17)
done(answer.returncode != 0, f"17 is {answer.stdout.strip()}")
