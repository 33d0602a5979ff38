"""An issuer with --floor is copied. `issuer status` keeps being run on the copy, and is refused the spare, while the original revokes.
Right: each revocation succeeds. With --control nothing is run on the copy."""

import threading

from rigs.offices import CONTROL, DIR, copy, done, last, must, need, publish, run


def watch():
    while not CONTROL and not is_over.is_set():
        run("issuer status B")


must(f"issuer init A --stamp-bits 8 --floor {DIR}/floor"), publish("A", "rev", "deny 1"), copy("A", "B")
need("this spare belongs to" in run("issuer status B").stderr, "the copy was not refused")
is_over, watcher = threading.Event(), threading.Thread(target=watch, daemon=True)
watcher.start()
answers = [publish("A", "rev", f"deny 1 {number}", "--urgent", how=run) for number in range(20)]
is_over.set(), watcher.join()
failures = [last(answer) for answer in answers if answer.returncode]
done(not failures, f"{len(failures)} of {len(answers)} revocations failed {failures[:1]}")
