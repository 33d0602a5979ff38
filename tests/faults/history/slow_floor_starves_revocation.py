"""Right: a revocation through a bucket is neither refused without cause nor held up by other classes' publications (I2, I14).
Each fsync of A's takes 0.4 s (strace adds the delay). A runner publishes a batch of other classes, one after another, with 0.3 s between them.
A's revocation must be in the bucket within 45 s. With --control the runner is idle.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import subprocess
import time

from rigs.bucket import BIN, CONTROL, Door, done, env, init, join, need, procs, publish, rules, write

need(shutil.which("strace"), "no strace")
door, swaps = init(), []
publish("A", rules())
join("R", ["release"])
door.after = lambda method, key: swaps.append(key) if (method, key) == ("PUT", "i/catalog") else None
words = f"issuer publish A rev {write(rules('deny'))} --urgent".split()
slow = "strace -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=400000".split()
procs.append(subprocess.Popen([*slow, BIN, *words], env=env(words), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
began, count, limit = time.time(), 0, 45
is_in = lambda: b'"urgent":true' in Door.objects["i/catalog"]
while not is_in() and procs[0].poll() is None and time.time() < began + limit:
    if not CONTROL:
        count += 1
        publish("R", rules(count), cls=f"routes{count % 8}")
    time.sleep(0.3)
ok, took, tries = is_in(), time.time() - began, len(swaps)
_, error = procs[0].communicate(timeout=90)
done(ok, f"after {took:.0f} s, {tries} swaps and {count} other publications the revocation is {'in' if ok else 'not in'} the bucket; it exits {procs[0].returncode} {error.strip().splitlines()[-1][-150:]}")
