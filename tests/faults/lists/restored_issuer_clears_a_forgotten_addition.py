"""An issuer without a bucket is restored from a backup of both its folders, which it notices. A truck lists 17, which it has forgotten.
Services then add two more ids. Right: the truck never calls 17 clear, and the runbook's export from it still has 17. With --control nothing is restored."""

import shutil
import time

from rigs.bucket import CONTROL, device, done, link, must, need, run, start, stop, until, write


def check(id):
    return run(f"list check truck cards {id}")


must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", ".")
must(f"list init A cards {write('1')}"), must("list add A cards 2")
for folder in ("A", "A.floor"):
    shutil.copytree(folder, folder + ".backup")
device("truck", 7000)
issuer = start(f"issuer run A {link(7001, 7000)}")
must("list add A cards 17")
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
stop(issuer)
for folder in () if CONTROL else ("A", "A.floor"):
    shutil.rmtree(folder), shutil.copytree(folder + ".backup", folder)
start(f"issuer run A {link(7001, 7000)}"), time.sleep(5)
answers = []
for id in (18, 19):
    must(f"list add A cards {id}"), until(lambda: check(id).returncode == 1, 20), time.sleep(2)
    answers.append(check(17))
is_kept = "17" in run("list export truck cards").stdout.split()
done(all(it.returncode for it in answers) and is_kept, f"17 is {[it.stdout[:40] for it in answers]}; in the truck's export: {is_kept}; status {run('issuer status A').returncode}")
