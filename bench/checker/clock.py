"""A wall clock of a machine's own, which libfaketime moves for its daemon and its commands."""

import os
import platform
import subprocess
from pathlib import Path

LIBRARY = Path(f"/usr/lib/{platform.machine()}-linux-gnu/faketime/libfaketimeMT.so.1")
DAY_S = 86_400
ERRORS_S = [0, 0, 5, -5, 90, -90, 2 * DAY_S, -2 * DAY_S]


def keep_clocks_apart() -> None:
    """Call it in a mount namespace of one's own.

    If it can, libfaketime has a process share a semaphore with its children. One that is killed while it holds that
    leaves the others waiting for ever, with their files open. An offset needs no sharing.
    """
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", "/dev/shm"], check=True)


class Clock:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.set(0)

    def set(self, error_s: int) -> None:
        """Running programs follow within two seconds."""
        draft = self.file.with_suffix(".new")
        draft.write_text(f"{error_s:+}\n")
        draft.rename(self.file)

    def environment(self) -> dict[str, str]:
        moved = {"FAKETIME_TIMESTAMP_FILE": str(self.file), "FAKETIME_CACHE_DURATION": "1"}
        # The caller's own AWS_* variables must never reach an issuer.
        return {"PATH": os.environ["PATH"]} | moved | {"LD_PRELOAD": str(LIBRARY), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
