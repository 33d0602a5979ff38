"""A real ext4 file system on a loop device, which can lose power or fill up."""

import errno
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

# As unkind as ext4 can be made: names may be committed before bytes, and nothing is committed unasked.
OPTIONS = "loop,data=writeback,noauto_da_alloc,commit=600,noatime"
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
LOOP_MAJOR = 7


class Disk:
    def __init__(self, root: Path, size_mb: int) -> None:
        self.root, self.image = root, root.with_suffix(".img")
        root.mkdir(parents=True)
        with self.image.open("wb") as image:
            image.truncate(size_mb << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", self.image], check=True, stderr=subprocess.DEVNULL)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", OPTIONS, self.image, self.root], check=True)
        self.handle = os.open(self.root, os.O_RDONLY)

    def cut_power(self) -> None:
        """Drops the uncommitted journal and every dirty page. All access fails until `reboot`."""
        # The call stops whichever file system the handle is on, so it must be this one.
        if not self.root.is_mount() or os.major(os.fstat(self.handle).st_dev) != LOOP_MAJOR:
            raise RuntimeError(f"{self.root} is not a loop mount")
        fcntl.ioctl(self.handle, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))

    def reboot(self) -> None:
        os.close(self.handle)
        deadline = time.monotonic() + 60
        # A hook may outlive its daemon for a moment, with a file open.
        while subprocess.run(["umount", self.root], check=False, stderr=subprocess.DEVNULL).returncode:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.root} stays busy")
            time.sleep(0.05)
        self.mount()

    def sync(self) -> None:
        """So that a later power cut does not undo what the checker itself did to the files."""
        subprocess.run(["sync", "--file-system", self.root], check=True)

    def fill(self, spare_bytes: int) -> None:
        with (self.root / "filler").open("wb") as filler:
            size, step = 0, 64 << 20
            while step >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    step //= 2
            if spare_bytes:
                filler.truncate(max(0, os.fstat(filler.fileno()).st_size - spare_bytes))

    def empty(self) -> None:
        (self.root / "filler").unlink(missing_ok=True)
        self.sync()
