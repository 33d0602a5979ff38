"""A mirror has the revocations of 22 classes, of 260 kB each. Something zeroes a file of one of the older ones, which a new truck needs.
Right: the truck has it within ten minutes. With --control the file is the newest revocation's."""

import os
from pathlib import Path

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, start, status, stop, until

files = {}
new_files = lambda: [file for file in Path("mirror/payloads").glob("[!.]*") if file not in files and file.stat().st_size > 100_000]
fleet(), web()
writer = issuer(more="--mirror mirror")
for number in range(22):
    publish(f"list{number}", revocation := os.urandom(260_000), "--urgent")
    need(until(lambda: len(new_files()) == 2, 60), "the mirror lacks a revocation")
    files |= dict.fromkeys(new_files(), (f"list{number}", revocation))
stop(writer)
# The writer reads its files back in the order of their names.
damaged = list(files)[-1] if CONTROL else max(list(files)[:16])
damaged.write_bytes(bytes(damaged.stat().st_size))
start("issuer run iss --mirror mirror")
device("truck", LINK, more=f"--class {files[damaged][0]}")
has_come = until(lambda: has("truck", *files[damaged]), 600)
done(has_come, f"within ten minutes, the truck {'has' if has_come else 'lacks'} the revocation: {status('truck')['transports'][0]['problem']}")
