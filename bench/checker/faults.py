"""The faults. Each machine has a thread that deals them from a shuffled deck, and undoes each before the next."""

import hashlib
import math
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from .air import Air
from .clock import ERRORS_S
from .device import Device
from .machine import Machine
from .record import AIR, ISSUER, STANDBY

Fault = Callable[[], None]


class Faults:
    """Those that any machine can suffer."""

    def __init__(self, machine: Machine, air: Air, stop: threading.Event, rng: random.Random) -> None:
        self.machine, self.air, self.stop, self.rng = machine, air, stop, rng
        # Faults that come once, each with its time.
        self.planned: list[tuple[float, Fault]] = []
        # From when the wall clock may be wrong. Until then, and on other machines, ages must be exact.
        self.clock_fails_at = math.inf

    def deck(self) -> list[Fault]:
        common = [self.kill, self.restart, self.pause, self.cut_off, self.flood, self.full_disk]
        common += [self.set_clock] * (3 if time.time() > self.clock_fails_at else 0)
        return [*common, self.restore, self.lose_floor, self.corrupt, *[self.power_cut] * 4]

    def plan(self, after_s: float, fault: Fault) -> None:
        self.planned = sorted([*self.planned, (time.time() + after_s, fault)], key=lambda one: one[0])

    def next_fault(self, hand: list[Fault]) -> Fault:
        if self.planned and (time.time() > self.planned[0][0] or self.stop.is_set()):
            return self.planned.pop(0)[1]
        if not hand:
            hand += self.rng.sample(self.deck(), len(self.deck()))
        return hand.pop()

    def machines(self) -> Sequence[Machine]:
        """Each fault is dealt to one of these."""
        return [self.machine]

    def deal(self, gap_s: float) -> None:
        hand: list[Fault] = []
        while not self.stop.wait(self.rng.uniform(0, 2 * gap_s)) or self.planned:
            self.machine = self.rng.choice(self.machines())
            if not self.machine.backups or self.rng.random() < 0.2:
                self.back_up()
            began, fault = time.time(), self.next_fault(hand)
            fault()
            self.machine.record.add("fault", began, node=self.machine.name, name=fault.__name__)
        for machine in self.machines():
            machine.set_clock(0)

    def linger(self, most_s: float) -> None:
        self.stop.wait(self.rng.uniform(0, most_s))

    def damaged(self, began: float, cls: str | None = None, sha: str | None = None) -> None:
        """Notes that the checker took away a bundle, or with no class all of them. `sha` is what it left instead."""
        self.machine.record.add("damage", began, node=self.machine.name, cls=cls, sha=sha)

    def aim(self) -> None:
        """Waits for the middle of a commit, where a random moment would rarely fall."""
        deadline = time.time() + 2
        while time.time() < deadline and not any(self.machine.floor.glob("*.tmp")):
            time.sleep(0.001)
        time.sleep(self.rng.choice([0, 0.001, 0.004, 0.015]))

    def come_back(self) -> None:
        self.machine.start()

    def kill(self) -> None:
        self.aim()
        self.machine.stop()
        self.linger(1)
        self.come_back()

    def restart(self) -> None:
        self.machine.stop(signal.SIGTERM)
        self.come_back()

    def pause(self) -> None:
        self.aim()
        self.machine.send(signal.SIGSTOP)
        self.linger(6)
        self.machine.send(signal.SIGCONT)

    @contextmanager
    def off_the_air(self, machine: Machine) -> Iterator[None]:
        self.air.cut.add(machine.name)
        began = time.time()
        yield
        machine.record.add("cut", began, node=machine.name, of=AIR)
        self.air.cut.discard(machine.name)

    def cut_off(self) -> None:
        with self.off_the_air(self.machine):
            self.linger(10)

    def set_clock(self) -> None:
        """The clock stays wrong through the faults that follow."""
        self.machine.set_clock(self.rng.choice(ERRORS_S))

    def flood(self) -> None:
        self.air.flood(self.machine.name, 10_000, self.rng)

    def full_disk(self) -> None:
        machine, began = self.machine, time.time()
        disks = self.rng.sample(machine.disks, self.rng.randint(1, 2))
        for disk in disks:
            disk.fill(self.rng.choice([0, 0, 8192, 200_000]))
        has_file = any(machine.data.glob("budgets/*.json"))
        self.linger(7)
        # What was saved before the disk filled covers the first stop. Only a second shows whether saves still work.
        for _ in range(self.rng.choice([0, 0, 1, 2, 3])):
            self.rng.choice([self.kill, self.power_cut])()
            self.linger(2)
        for disk in disks:
            disk.empty()
        if machine.disks[0] in disks:
            machine.record.add("data-full", began, node=machine.name, has_budget=has_file)

    def power_cut(self) -> None:
        self.aim()
        with self.machine.switched_off(lose_power=True):
            self.after_power_cut()
        self.come_back()

    def upgrade(self) -> None:
        """The new build opens what the earlier one left, perhaps in the middle of a commit."""
        self.aim()
        with self.machine.switched_off(lose_power=self.rng.random() < 0.5):
            self.machine.upgrade()
        self.come_back()

    def after_power_cut(self) -> None:
        """While nothing else runs on the machine."""

    def back_up(self) -> None:
        """From under the running daemon, so the copy need not be of one moment."""
        backup = self.machine.folder / f"backup-{time.time_ns()}"
        with suppress(shutil.Error):
            shutil.copytree(self.machine.data, backup, ignore=shutil.ignore_patterns("*.sock"))
        with suppress(shutil.Error):
            shutil.copytree(self.machine.floor, backup.with_suffix(".floor"))
        self.machine.backups.append(backup)
        if len(self.machine.backups) > 3:
            shutil.rmtree(self.machine.backups.pop(1))

    def replace(self, lost: list[Path], backup: Path | None = None, with_floor: bool = False) -> float:
        """Returns a time at which the files had been replaced, and no command had run on them yet."""
        began = time.time()
        with self.machine.switched_off(lose_power=False):
            for folder in lost:
                shutil.rmtree(folder, ignore_errors=True)
            if backup:
                shutil.copytree(backup, self.machine.data)
            if backup and with_floor:
                shutil.copytree(backup.with_suffix(".floor"), self.machine.floor)
            self.damaged(began)
            if self.machine.data in lost:
                self.machine.note_loss("data-changed", began)
                self.machine.record.add("data-replaced", began, node=self.machine.name)
            if self.machine.floor in lost:
                self.machine.record.add("floor-replaced", began, node=self.machine.name)
            replaced = time.time()
        self.come_back()
        return replaced

    def restore_with_floor(self) -> None:
        self.replace([self.machine.data, self.machine.floor], self.rng.choice(self.machine.backups), with_floor=True)

    def restore(self) -> None:
        self.replace([self.machine.data], self.rng.choice(self.machine.backups))

    def lose_floor(self) -> None:
        self.replace([self.machine.floor])

    def flip(self, path: Path) -> None:
        began, cls = time.time(), path.name if path.parent.name == "active" else None
        with suppress(FileNotFoundError), path.open("r+b") as file:
            content = bytearray(file.read())
            if not content:
                return
            is_budget = path.match("budgets/*.json")
            # A budget's file is mostly padding.
            text = [at for at, byte in enumerate(content) if byte != ord(" ")] if is_budget else []
            at = self.rng.choice(text or range(len(content)))
            content[at] ^= self.rng.randrange(1, 256)
            os.pwrite(file.fileno(), content[at : at + 1], at)
            os.fsync(file.fileno())
            self.machine.note_loss("data-changed", began)
            if cls or self.machine.name in (ISSUER, STANDBY):
                self.damaged(began, cls, hashlib.sha256(content).hexdigest())
            elif path.match("staged/*.bundle"):
                # Once the floor names it, this file is the class's bundle, and the old one may not stay.
                self.damaged(began, path.stem)
            if is_budget:
                self.machine.record.add("budget-damage", began, node=self.machine.name)

    def fragile(self) -> list[Path]:
        return [path for path in self.machine.data.rglob("*") if path.is_file()]

    def corrupt(self) -> None:
        """A third of the files, and one copy of the floor."""
        with self.machine.switched_off(lose_power=False):
            files, copies = (sorted(self.fragile()), sorted(self.machine.floor.glob("*-[ab]")))
            # With one copy left, that would be the loss of the floor, which is a fault of its own.
            spare = self.rng.sample(copies, 1) if len(copies) == 2 else []
            for path in self.rng.sample(files, len(files) // 3) + spare:
                self.flip(path)
        self.come_back()


class DeviceFaults(Faults):
    machine: Device
    # Since when the floor may be one that the daemon had to begin.
    makeshift_since: float | None = None

    def deck(self) -> list[Fault]:
        own = [self.wipe, self.wipe_all, self.restore_without_floor, self.corrupt_running, self.old_parcel, self.restore_with_floor]
        return [*super().deck(), *own, *[self.power_cut_once_read] * 3, *[self.pause_once_read] * 2]

    def come_back(self) -> None:
        """Nobody may be there to repair it: half of the time it starts alone, with only replays to hear."""
        device, is_alone = self.machine, self.rng.random() < 0.5
        if self.has_lost_its_clock():
            device.record.add("clock-lost", node=device.name)
        device.read_status()
        if is_alone:
            self.air.cut.add(device.name)
        device.start()
        for cls in device.classes if device.booted else []:
            device.read_active(cls)
        if is_alone:
            self.air.flood(device.name, 500, self.rng)
            self.linger(1)
            self.air.cut.discard(device.name)

    def has_lost_its_clock(self) -> bool:
        """Whether a device that has run has neither sound notes nor their spare. Its wall clock may then only have resumed."""
        data, floor = self.machine.data, self.machine.floor
        notes = b"".join(path.read_bytes() for path in data.glob("cache/node.notes"))
        has_run = any(data.glob("cache/*")) or any(floor.glob("floor-?"))
        is_sound = hashlib.sha256(notes[8:]).digest()[:8] == notes[:8]
        return has_run and not is_sound and not (floor / "clock").exists()

    def freeze_at_activation(self) -> None:
        """Pauses the daemon the moment that a new bundle is in place, and reads that."""
        device, deadline = self.machine, time.time() + 3
        before = device.identity(device.classes[0])
        while time.time() < deadline and device.identity(device.classes[0]) == before:
            time.sleep(0.0005)
        device.send(signal.SIGSTOP)
        device.read_active(device.classes[0])

    def power_cut_once_read(self) -> None:
        self.freeze_at_activation()
        with self.machine.switched_off(lose_power=True):
            pass
        self.come_back()

    def pause_once_read(self) -> None:
        """The daemon wakes to a request for status, and may not know yet what it has just activated."""
        self.freeze_at_activation()
        waking = threading.Timer(0.3, self.machine.send, [signal.SIGCONT])
        waking.start()
        self.machine.read_status()
        waking.join()

    def replace(self, lost: list[Path], backup: Path | None = None, with_floor: bool = False) -> float:
        if self.machine.floor in lost:
            # Status can no longer say so once this floor is gone.
            if self.makeshift_since and self.is_makeshift():
                self.machine.record.add("makeshift", self.makeshift_since, node=self.machine.name)
            self.expect_makeshift()
        return super().replace(lost, backup, with_floor)

    def expect_makeshift(self) -> None:
        if not self.makeshift_since:
            self.makeshift_since = time.time()
            self.plan(self.rng.uniform(0, 10), self.enrol)

    def is_makeshift(self) -> bool:
        return "device init" in (self.machine.read_status().get("floor_trouble") or "")

    def enrol(self) -> None:
        """The operator runs `init` only if status asks for it. Otherwise each start must have kept the bundles."""
        since, self.makeshift_since = self.makeshift_since, None
        if self.is_makeshift():
            with self.machine.switched_off(lose_power=False):
                self.machine.must(*self.machine.enrolment)
            self.come_back()
            self.machine.record.add("makeshift", since, node=self.machine.name)

    def wipe(self) -> None:
        self.replace([self.machine.data])

    def wipe_all(self) -> None:
        self.replace([self.machine.data, self.machine.floor])

    def restore_without_floor(self) -> None:
        self.replace([self.machine.data, self.machine.floor], self.rng.choice(self.machine.backups))

    def corrupt_running(self) -> None:
        device = self.machine
        cls, cached = (self.rng.choice(device.classes), sorted(device.data.glob("cache/*")))
        for path in [*self.rng.sample(cached, len(cached) // 3), device.data / "active" / cls]:
            self.flip(path)
        device.read_api(f"/bundles/{cls}")
        device.read_status()
        device.read_active(cls)

    def back_up(self) -> None:
        super().back_up()
        self.machine.run("device", "export", self.machine.data, self.machine.backups[-1].with_suffix(".parcel"))

    def old_parcel(self) -> None:
        """Genuine but superseded bundles, by USB stick, to a daemon that may be stopped."""
        is_stopped = self.rng.random() < 0.5
        if is_stopped:
            self.machine.stop()
        self.machine.run("device", "import", self.machine.data, self.rng.choice(self.machine.backups).with_suffix(".parcel"))
        if is_stopped:
            self.come_back()
