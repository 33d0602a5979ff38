"""B adds 17 without the bucket, and a truck lists it. A, which knows nothing of that, adds 18, and the truck takes that and cannot tell of 17.
The truck's data is then put back from an earlier backup, while its floor stays. Right: it still does not call 17 clear. With --control it only restarts."""

import shutil
import time

from rigs.bucket import CONTROL, device, done, init, join, must, need, run, stop, write


def check(id):
    return run(f"list check truck cards {id}")


def carry(at, flags=""):
    run(f"issuer export {at} parcel {flags}"), run("device import truck parcel")


init()
door = join("B")
must(f"list init A cards {write('1')}"), must("issuer status B"), must("device init truck --trust trust.json"), carry("A")
shutil.copytree("truck", "backup")
door.cut(), run("list add B cards 17"), carry("B", "--without-store")
need(check(17).returncode == 1, "17 has not come")
time.sleep(2), must("list add A cards 18"), carry("A")
daemon = device("truck", 7000)
time.sleep(3), stop(daemon)
need([check(id).returncode for id in (17, 18)] == [3, 1], f"the truck has not taken the later release: {check(17).stdout} {check(18).stdout}")
if not CONTROL:
    shutil.rmtree("truck"), shutil.copytree("backup", "truck")
carry("A")
answer = check(17)
done(answer.returncode != 0, f"17 is {answer.stdout.strip()[:200]}")
