"""A and B run daemons on one bucket. B is cut off and revokes, comes back, stops in good order, is killed, and is declared never to
sign alone. Right: while B may have signed something, A confirms nothing, even to a truck of 0.2.0, and its status and metrics name B.
A goes on publishing and sending. At all other times A confirms. With --control B only runs."""

import json
import subprocess
import time
import urllib.request

from rigs.bucket import BIN, CONTROL, active, device, done, env, init, join, last, link, must, need, publish, run, start, stop, until, write
from rigs.trail import earlier

# The rig's `run` hides what this script is about.
STATUS = "issuer status A --json".split()


def check(ok, what):
    ok or done(False, what)


def silent():
    status = subprocess.run([BIN, *STATUS], env=env(STATUS), capture_output=True, text=True)
    names = [machine["name"] for machine in json.loads(status.stdout)["silent_machines"]]
    check(not names or status.returncode, "the status passes beside a silent machine")
    return names


def confirms():
    """Whether a new parcel of A's confirms the class on a truck of 0.2.0."""
    time.sleep(1)
    began = time.time()
    must("issuer export A parcel"), earlier("8e85c00", "device import old parcel")
    age_s = json.loads(earlier("8e85c00", "device status old --json").stdout)["classes"]["rev"]["confirmed_age_s"]
    return age_s <= time.time() - began + 0.1


def standby(flags=""):
    daemon = start(f"issuer run B {link(7002)} {flags}")
    need(until(lambda: run("issuer status B").returncode == 0 and "is ready" in open("B.run.log").read(), 30), "B did not start")
    return daemon


metrics = lambda: urllib.request.urlopen("http://127.0.0.1:7401/metrics").read().decode()
init(), publish("A", "deny 1")
door, _ = join("B"), join("runner", ["release"])
earlier("8e85c00", "device init old --trust trust.json")
start(f"issuer run A {link(7001, 7000)} --api 127.0.0.1:7401"), device("truck", 7000, 7001)
daemon = standby()
check(until(lambda: not silent(), 30) and confirms(), "two machines that answer confirm nothing")
if CONTROL:
    done(True, "two machines confirm")

door.cut()
daemon.kill(), daemon.wait(), publish("B", "deny 1 17", "--urgent --without-store")
# It drops from the catalog what it does not know.
earlier("8e85c00", f"issuer publish runner maps {write('a road')}")
check(until(lambda: active("truck", "maps") == b"a road", 20), "A has stopped sending")
check(not confirms(), "A confirms what B has revoked")
check([name[-2:] for name in silent()] == ["/B"], "the status does not name B")
check(until(lambda: '/B"} 1' in metrics(), 10), "no metric names B")

door.heal()
daemon = standby()
check(until(lambda: not silent(), 30) and confirms(), "A confirms nothing after B's return")
check(open("old/active/rev").read() == "deny 1 17", "A confirms without B's revocation")
stop(daemon)
check(not silent() and confirms(), "B holds A up after stopping in good order")
routine = run(f"issuer publish B maps {write('another road')} --without-store")
check(routine.returncode == 1 and "--urgent" in routine.stderr, f"a machine that nobody waits for signs a routine release: {last(routine)}")
urgent = must(f"issuer publish B badges {write('deny 2')} --urgent --without-store")
check("go on confirming" in urgent.stderr, "its revocation has no warning")

daemon = standby()
time.sleep(2), daemon.kill()
names = silent()
check(names, "B is not waited for after its restart")
must(f"issuer dismiss A {names[0]}")
check(not silent() and confirms(), "B holds A up after its dismissal")
check(until(lambda: "silent_machine" not in metrics(), 10), "the metric outlasts the dismissal")

daemon = standby("--never-alone")
time.sleep(2), daemon.kill()
done(not silent() and confirms(), "B was waited for only while it could have signed alone")
