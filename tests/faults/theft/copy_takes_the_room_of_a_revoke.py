"""The issuer's disk is nearly full. `revoke --key` saves a copy of its root, which needs no more signatures, and then lacks the
room to commit.

The copy must not hold up a revocation: one that fits for c853730 must fit now, also if it waits for signatures.
`--control` leaves one more block free.
"""

import glob
import os
import shutil
from pathlib import Path

from rigs.bucket import mount_small_disk
from rigs.offices import CONTROL, done, earlier, last, must, need, publish, remove, run


def revoke(blocks, program, waits):
    remove("disk/it", "offline"), os.mkdir("disk/it"), os.mkdir("offline")
    must("issuer init disk/it/iss --stamp-bits 8", program), publish("disk/it/iss", "rev", "deny 17", program=program)
    shutil.move(*glob.glob("disk/it/iss/keys/root*"), "offline/root.key")
    disk = os.statvfs("disk")
    Path("disk/it/filler").write_bytes(bytes(disk.f_frsize * (disk.f_bavail - blocks)))
    if not waits:
        return run("issuer revoke disk/it/iss --key offline/root.key", program)
    run("issuer revoke disk/it/iss", program), run("issuer sign disk/it/iss/next-root --key offline/root.key", program)
    return run("issuer accept disk/it/iss disk/it/iss/next-root", program)


def attempt(waits):
    least = next((blocks for blocks in range(1, 30) if revoke(blocks, earlier("DRIFTCAST_C853730"), waits).returncode == 0), None)
    need(least, "the earlier release could not revoke")
    result = revoke(least + CONTROL, None, waits)
    return result.returncode == 0, f"with {least + CONTROL} blocks free, it exits with {result.returncode}: {last(result)}"


mount_small_disk()
verdicts, reports = zip(attempt(False), attempt(True), strict=True)
done(all(verdicts), "; ".join(reports))
