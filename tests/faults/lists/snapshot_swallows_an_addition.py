"""A machine of a bucket adds 17 while its clock is five minutes fast, and 17 is removed again. The machine is put back from a snapshot, with a right clock.
It adds 17 during an outage of the bucket. Right: 17 stays listed, since no removal has seen that addition. With --control the clock is never fast."""

import shutil
import subprocess

from rigs.bucket import CONTROL, done, init, must, need, run, write

door, fast = init(), 0 if CONTROL else 300
must(f"list init A cards {write('1')}")
for folder in ("A", "A.floor"):
    shutil.copytree(folder, folder + ".backup")
must("list add A cards 17 --routine", fast), must("list remove A cards 17")
for folder in ("A", "A.floor"):  # A snapshot keeps the directory's inode, and with it the machine's id.
    subprocess.run(f"find {folder} -mindepth 1 -delete && cp -a {folder}.backup/. {folder}", shell=True, check=True)
door.cut()
added = run("list add A cards 17")
need(added.returncode == 3, added.stderr)
door.heal(), run("issuer status A")
ids = must("list export A cards").stdout.split()
done("17" in ids, f"the list has {ids}, after: {added.stdout.strip()}")
