"""The only issuer is restored from a backup. A truck lists 17, which the issuer has forgotten. A service adds 18 before the fleet has been heard.
The operator then starts the daemon, and runs `list resume` with the truck's export. Right: the truck never calls 17 clear. With --control 18 comes last."""

import shutil
import time

from rigs.bucket import CONTROL, device, done, link, must, need, run, start, stop, until, write


def check(id):
    return run(f"list check truck cards {id}")


must("issuer init A --stamp-bits 8"), shutil.copy("A/trust.json", ".")
must(f"list init A cards {write('1')}"), must("list add A cards 2")
for folder in ("A", "A.floor"):
    shutil.copytree(folder, folder + ".backup")
truck = device("truck", 7000)
issuer = start(f"issuer run A {link(7001, 7000)}")
must("list add A cards 17")
need(until(lambda: check(17).returncode == 1, 60), "17 has not come")
stop(issuer), stop(truck)
for folder in ("A", "A.floor"):
    shutil.rmtree(folder), shutil.copytree(folder + ".backup", folder)
CONTROL or must("list add A cards 18")
start(f"issuer run A {link(7001, 7000)}"), time.sleep(3), device("truck", 7000)
until(lambda: "17" in run("list export A cards").stdout.split(), 20)
said = must(f"list resume A cards {write(run('list export truck cards').stdout)}")
must("list add A cards 18"), need(until(lambda: check(18).returncode == 1 and check(99).returncode == 0, 60), "the list has not come")
time.sleep(1)
done(check(17).returncode != 0, f"17 is {check(17).stdout.strip()}; `list resume` said: {(said.stdout + said.stderr).strip()}")
