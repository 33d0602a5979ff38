"""An id is removed urgently. While that release is being stamped, the id is added again, and a base round finds nothing to change.
Right: the truck lists the id in the end. With --control the addition comes after the removal is signed."""

import shutil
import time

from rigs.bucket import CONTROL, device, done, link, must, need, run, start, until, write


def check(id):
    return run(f"list check truck cards {id}").returncode


must("issuer init A --stamp-bits 24"), shutil.copy("A/trust.json", ".")
ids = range(10, 16)
must(f"list init A cards {write(chr(10).join(map(str, ids)))}")
device("truck", 7000)
start(f"issuer run A {link(7001, 7000)} --list-batch 1s")
need(until(lambda: check(10) == 1, 100), "the list has not come")
for id in ids:
    time.sleep(4)
    removal = start(f"list remove A cards {id} --urgent")
    need(until(lambda: str(id) not in must("list export A cards").stdout.split(), 30), "not removed")
    if CONTROL:
        removal.wait()
    must(f"list add A cards {id} --routine"), removal.wait()
    if not until(lambda: time.sleep(3) or check(id) == 1, 40):
        done(False, f"the log lists {id}: {str(id) in must('list export A cards').stdout.split()}; the truck answers {check(id)}; status {run('issuer status A').returncode}")
done(True, "each id is listed again")
