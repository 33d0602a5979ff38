"""A truck lists 17, which B added without the bucket. It is killed while it takes A's later release, which lacks 17, at each rename in turn.
Its data is then lost, while its floor stays. Right: it never calls 17 clear. With --control the data stays."""

import itertools
import shutil
import subprocess
import time

from rigs.bucket import BIN, CONTROL, done, init, join, must, need, run, write

need(shutil.which("strace"), "no strace")
init()
door = join("B")
must(f"list init A cards {write('1')}"), must("issuer status B"), must("issuer export A first")
door.cut(), run("list add B cards 17"), run("issuer export B apart --without-store")
time.sleep(2), must("list add A cards 18"), must("issuer export A later")
cleared = []
for count in itertools.count(1):
    truck = f"truck{count}"
    must(f"device init {truck} --trust trust.json"), run(f"device import {truck} first"), run(f"device import {truck} apart")
    need(run(f"list check {truck} cards 17").returncode == 1, "17 has not come")
    kill = ["strace", "-f", "-o", "/dev/null", "-e", f"inject=?rename,?renameat,renameat2:signal=KILL:when={count}"]
    is_killed = subprocess.run([*kill, BIN, "device", "import", truck, "later"], capture_output=True, timeout=120).returncode in (-9, 137)
    if not CONTROL:
        shutil.rmtree(truck), must(f"device init {truck} --trust trust.json")
    run(f"device import {truck} later")
    need(run(f"list check {truck} cards 18").returncode == 1, "18 has not come")
    cleared += [count] * (run(f"list check {truck} cards 17").returncode == 0)
    if not is_killed:
        break
need(count > 1, "the import was never killed")
done(not cleared, f"of {count - 1} kills, 17 is clear after {cleared}")
