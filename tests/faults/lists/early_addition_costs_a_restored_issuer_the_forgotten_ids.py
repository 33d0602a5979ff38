"""The only issuer is restored from a backup. A truck lists 17, which the issuer has forgotten. A service adds 18 before the fleet has been heard.
The operator then starts the daemon, and runs `list resume` with the truck's export. He does what that says. Right: the truck never calls 17 clear, and the list is whole in the end.
With --control 18 comes last."""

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
said = run(f"list resume A cards {write(run('list export truck cards').stdout)}")
must("list add A cards 18"), need(until(lambda: check(18).returncode == 1, 60), "18 has not come")
if until(lambda: check(17).returncode == 0, 10):
    done(False, f"17 is {check(17).stdout.strip()}; `list resume` said: {(said.stdout + said.stderr).strip()}")
if "--overrule" in said.stderr:
    must("list add A cards 17"), must("list resume A cards --overrule")
is_whole = until(lambda: [check(id).returncode for id in (1, 2, 17, 18, 99)] == [1, 1, 1, 1, 0], 60)
done(is_whole, f"17 is {check(17).stdout.strip()}, and 99 is {check(99).stdout.strip()}")
