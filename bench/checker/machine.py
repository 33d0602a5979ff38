"""One machine: a daemon, the commands that are run beside it, and a disk each for its data and its floor."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .clock import Clock
from .disk import Disk
from .record import ISSUER, STANDBY, Recorder

# Not a target: only a hang takes this long, however loaded the machine is.
PATIENCE_S = 120
# `device status --max-age` exits with this if a class is not fresh.
STALE = 2
# The exit status and the words for a release that has not left its machine.
ONLY_HERE, SAVED = (3, "is saved on this machine")


@dataclass
class Site:
    program: Path
    folder: Path
    record: Recorder
    # An earlier release, which every machine runs until it is upgraded.
    earlier: Path | None = None


class Machine:
    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name, self.record = site, name, site.record
        self.program = site.earlier or site.program
        self.folder = site.folder / name
        self.disks = [Disk(self.folder / "disk", 256 if name in (ISSUER, STANDBY) else 96), Disk(self.folder / "chip", 16)]
        self.data, self.floor = self.disks[0].root / "data", self.disks[1].root / "floor"
        self.log = self.folder / "daemon.log"
        self.clock = Clock(self.folder / "clock")
        self.arguments: list[str | Path] = []
        self.daemon: subprocess.Popen[bytes] | None = None
        self.commands: set[subprocess.Popen[str]] = set()
        self.life = self.losses = 0
        self.backups: list[Path] = []
        # Whether a daemon has been ready since the disks were last off. Programs read `active/` only then.
        self.booted = False
        self.is_off, self.users, self.change = False, 0, threading.Condition()

    def environment(self) -> dict[str, str]:
        return self.clock.environment()

    def set_clock(self, error_s: int) -> None:
        self.record.add("clock", node=self.name, error_s=error_s)
        self.clock.set(error_s)

    def note_loss(self, kind: str, began: float | None = None) -> None:
        """Records a fault after which the data directory may not have what it had."""
        self.record.add(kind, began, node=self.name)
        self.losses += 1

    def upgrade(self) -> None:
        self.program = self.site.program
        self.note_loss("upgraded")

    def start(self) -> None:
        self.life += 1
        began = time.time()
        environment = self.environment() | {"LIFE": str(self.life), "HOOK_LOG": str(self.folder / "hooks.log")}
        with self.log.open("ab") as log, self.log.open("rb") as tail:
            tail.seek(0, os.SEEK_END)
            daemon = subprocess.Popen([self.program, *self.arguments], stdout=log, stderr=log, env=environment)
            self.daemon, said = daemon, b""
            while b" is ready" not in (said := said + tail.read()):
                if daemon.poll() is not None or time.time() > began + PATIENCE_S:
                    self.record.add("trouble", began, node=self.name, what=f"no start: {said[-300:]!r}")
                    return
                time.sleep(0.005)
        self.record.add("ready", began, node=self.name, life=self.life)
        self.booted = True

    def send(self, number: signal.Signals) -> None:
        if self.daemon:
            self.daemon.send_signal(number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> None:
        if not self.daemon:
            return
        began, was_dead = time.time(), self.daemon.poll() is not None
        self.daemon.send_signal(number)
        self.reap(began, was_dead, 0 if number == signal.SIGTERM else -number)

    def reap(self, began: float, was_dead: bool, expected: int) -> None:
        assert self.daemon
        try:
            code = self.daemon.wait(PATIENCE_S)
        except subprocess.TimeoutExpired:
            self.daemon.kill()
            code = self.daemon.wait()
        if was_dead or code != expected:
            self.record.add("trouble", node=self.name, what=f"the daemon ended with {code}")
        self.record.add("stopped", began, node=self.name, life=self.life, is_clean=expected == 0)
        self.daemon = None

    def run(self, *arguments: str | Path, variables: dict[str, str] | None = None) -> subprocess.CompletedProcess[str]:
        """Runs a command. One that the checker killed ends with -9; a crash or a hang is recorded."""
        pipe, environment = subprocess.PIPE, self.environment() | (variables or {})
        with subprocess.Popen([self.program, *arguments], stdout=pipe, stderr=pipe, text=True, env=environment) as command:
            self.commands.add(command)
            try:
                out, error = command.communicate(timeout=PATIENCE_S)
            except subprocess.TimeoutExpired:
                command.terminate()
                out, error = command.communicate()
            self.commands.discard(command)
        is_stale = command.returncode == STALE and "--max-age" in arguments and bool(out)
        is_only_here = command.returncode == ONLY_HERE and "--without-store" in arguments and SAVED in error
        if not (command.returncode in (0, 1, -signal.SIGKILL) or is_stale or is_only_here) or "panicked" in error:
            self.record.add("trouble", node=self.name, what=f"{arguments} ended with {command.returncode}: {error}")
        return subprocess.CompletedProcess(command.args, command.returncode, out, error)

    def must(self, *arguments: str | Path) -> str:
        done = self.run(*arguments)
        if done.returncode:
            self.record.add("trouble", node=self.name, what=f"{arguments} failed: {done.stderr}")
        return done.stdout

    def kill_commands(self) -> None:
        for command in list(self.commands):
            command.kill()

    @contextmanager
    def in_use(self) -> Iterator[None]:
        """Waits until the disks are on, and keeps them mounted."""
        with self.change:
            self.change.wait_for(lambda: not self.is_off)
            self.users += 1
        try:
            yield
        finally:
            with self.change:
                self.users -= 1
                self.change.notify_all()

    @contextmanager
    def switched_off(self, lose_power: bool) -> Iterator[None]:
        """Kills all that runs on the machine. Inside, the disks are mounted and nobody else uses them."""
        self.is_off, self.booted = True, False
        began, was_dead = time.time(), self.daemon is not None and self.daemon.poll() is not None
        self.send(signal.SIGKILL)
        self.kill_commands()
        for disk in self.disks if lose_power else []:
            disk.cut_power()
        if self.daemon:
            self.reap(began, was_dead, -signal.SIGKILL)
        with self.change:
            while not self.change.wait_for(lambda: not self.users, 0.05):
                self.kill_commands()
        for disk in self.disks if lose_power else []:
            disk.reboot()
        if lose_power:
            self.note_loss("power-cut", began)
        try:
            yield
        finally:
            for disk in self.disks:
                disk.sync()
            with self.change:
                self.is_off = False
                self.change.notify_all()

    def files(self) -> dict[str, int]:
        """The length of every file in the data directory and the floor."""
        lengths = {}
        for folder, _, names in (found for top in (self.data, self.floor) for found in os.walk(top)):
            for path in (Path(folder, name) for name in names):
                try:
                    lengths[str(path.relative_to(self.folder))] = path.stat().st_size
                except OSError:
                    continue
        return lengths

    def steady_files(self) -> dict[str, int] | None:
        """A scan is not atomic, so it counts only if the next one agrees."""
        first = self.files()
        return first if first == self.files() else None
