"""A thief announces urgent releases of three classes, which a truck's budget cannot bring. The issuer hears of them, so
`revoke` leaves those classes undecided. The operator publishes the first again, rolls the second back, and retires the third.
Right: the truck names each class's revocation until its own decision comes, also after a kill, and then `--max-age` passes.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import subprocess

from rigs.wires import BIN, device, done, fleet, has, issuer, need, publish, run, start, status, stop, until

UPLINK, CLASSES = "udp://127.0.0.1:0?peer=127.0.0.1:7000", ["again", "back", "ended"]
attempt = lambda line: subprocess.run([BIN, *line.split()], capture_output=True, text=True)
warned = lambda: [name for name in CLASSES if status("truck")["classes"][name]["missing_urgent_version"]]
fleet()
for name in CLASSES:
    publish(name, b"deny 17")
daemon, truck = issuer("udp://127.0.0.1:7000"), device("truck", UPLINK + "&budget=100kB")
need(until(lambda: all(has("truck", name, b"deny 17") for name in CLASSES), 20), "no first delivery")
good = status("truck")["classes"]["back"]["version"]

stop(daemon)
shutil.copytree("iss", "thief")
open("forged", "wb").write(os.urandom(500_000))
for name in CLASSES:
    run(f"issuer publish thief {name} forged --urgent")
issuer("udp://127.0.0.1:7000")
thief = start("issuer run thief --link=" + UPLINK)
need(until(lambda: warned() == CLASSES and attempt("issuer status iss").returncode, 60), "the thief was not heard")
stop(thief)
need("again, back, ended" in attempt("issuer revoke iss").stderr, "revoke did not leave the classes undecided")
need(until(lambda: status("truck")["epoch"] == 2, 60), "no new root")

for place, line in enumerate(["publish iss again in", f"rollback iss back {good}", "retire iss ended"]):
    truck.kill()
    truck.wait()
    truck = device("truck", UPLINK + "&budget=100kB")
    if warned() != CLASSES[place:]:
        done(False, f"before `{line}` the truck names revocations of {warned()}")
    run(f"issuer {line} --urgent")
    until(lambda left=CLASSES[place + 1 :]: warned() == left, 60)
verdict = attempt("device status truck --max-age 1h")
done(verdict.returncode == 0, f"at the end --max-age exits with {verdict.returncode} {verdict.stderr}")
