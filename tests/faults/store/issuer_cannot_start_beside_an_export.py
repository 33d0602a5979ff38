"""An issuer with a delegated class is restarted, as by systemd, while a job runs `issuer export`. That command has the relay's store open for a moment.
Right: the daemon starts. With --control the export has ended first."""

import os
import shutil
import subprocess

from rigs.offices import BIN, CONTROL, done, key, link, must, need, procs, publish, start, stop, until

need(shutil.which("strace"), "no strace")
must("issuer init A --stamp-bits 8")
must(f"issuer rotate A --key {key('A', 'root')} --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join M --trust A/trust.json --key maps.key"), publish("M", "maps", "east", "--urgent")
daemons = [start(f"issuer run A {link(7000)}"), start(f"issuer run M {link(7001, 7000)}")]
need(until(lambda: "maps version" in must("issuer status A").stdout, 60), "the issuer has not heard of the delegate's release")
[stop(one) for one in daemons]
slowly = ["strace", "-f", "-qq", "-o", "trace", "-P", "A/relay/lock", "-e", "trace=flock", "-e", "inject=flock:delay_exit=1500000"]
procs.append(export := subprocess.Popen([*slowly, BIN, "issuer", "export", "A", "parcel"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
lock = f":{os.stat('A/relay/lock').st_ino} "
need(until(lambda: lock in open("/proc/locks").read(), 60), "the export did not lock the relay")
if CONTROL:
    export.wait()
os.remove("A.log")
daemon = start(f"issuer run A {link(7000)}")
until(lambda: daemon.poll() is not None or "is ready" in open("A.log").read(), 60)
done(daemon.poll() is None, open("A.log").read().strip()[-200:])
