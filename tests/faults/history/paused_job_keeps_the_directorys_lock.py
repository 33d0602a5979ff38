"""A routine `publish` of maps is paused, as by Ctrl-Z, while it holds the directory's lock. The operator revokes in another class.
Right: the revocation is published. With --control the job is resumed first."""

import signal
import time

from rigs.offices import CONTROL, done, last, must, need, publish, run, start


def paused_job(number):
    open("maps", "w").write(f"road {number}")
    job = start("issuer publish iss maps maps")
    while True:
        job.send_signal(signal.SIGSTOP), time.sleep(0.005)
        if job.poll() is not None:
            return None
        if f" WRITE {job.pid} " in open("/proc/locks").read():
            return job
        job.send_signal(signal.SIGCONT), time.sleep(0.0002)


must("issuer init iss --stamp-bits 8"), publish("iss", "rev", "allow 17")
jobs = filter(None, map(paused_job, range(150)))
# A job can let go of its lock just as it is caught, so one try is not enough.
for number in range(3):
    need(job := next(jobs, None), "no job was caught with a lock")
    CONTROL and job.send_signal(signal.SIGCONT)
    revoke = publish("iss", "rev", f"deny {number}", "--urgent", how=run)
    if revoke.returncode:
        done(False, f"the revocation exits with {revoke.returncode}: {last(revoke)}")
    job.send_signal(signal.SIGCONT), job.wait(60)
done(True, "each revocation was published")
