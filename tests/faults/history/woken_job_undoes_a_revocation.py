"""Routine jobs are paused with a draft of the catalog or the spare, beside a daemon. The operator revokes, and then each job wakes.
Right: a gateway gets each revocation during the pause, each job succeeds, and the log has every release once.
With --control each job is resumed first."""

import glob
import json
import signal
import time

from rigs.offices import CONTROL, active, done, last, link, must, need, publish, run, start, until


def paused_job(number, draft):
    open("maps", "w").write(f"road {number}")
    job = start("issuer publish iss maps maps")
    while job.poll() is None:
        job.send_signal(signal.SIGSTOP), time.sleep(0.002)
        if glob.glob(draft) and f" WRITE {job.pid} " in open("/proc/locks").read():
            return job
        job.send_signal(signal.SIGCONT), time.sleep(0.0001)


must("issuer init iss --stamp-bits 8"), publish("iss", "rev", "allow 17"), must("device init gateway --trust iss/trust.json")
start(f"issuer run iss {link(7001, 7002)}"), start(f"device run gateway --trust iss/trust.json {link(7002, 7001)}")
numbers, drafts = iter(range(1000)), ["iss.floor/issuer-a.*tmp", "iss.floor/issuer-b.*tmp", "iss/catalog.*tmp"]
for turn, draft in enumerate(drafts):
    need(job := next(filter(None, (paused_job(number, draft) for number in numbers)), None), "no job was caught with a draft")
    CONTROL and job.send_signal(signal.SIGCONT)
    revoke = publish("iss", "rev", f"deny {turn}", "--urgent", how=run)
    if revoke.returncode or not until(lambda turn=turn: active("gateway", "rev") == f"deny {turn}", 60):
        done(False, f"the revocation exits with {revoke.returncode}, and has not arrived: {last(revoke)}")
    job.send_signal(signal.SIGCONT)
    if job.wait(60):
        done(False, f"the job exits with {job.returncode}")
classes = [json.loads(line)["class"] for line in must("issuer log iss --json").stdout.splitlines()]
logged, made = (classes.count("rev"), classes.count("maps")), (1 + len(drafts), next(numbers))
done(logged == made and run("issuer status iss").returncode == 0, f"the log has {logged} of {made} releases")
