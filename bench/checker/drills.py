"""The faults of the issuer's machines and their bucket, and drills in which a revocation meets a mishap.

One thread deals them all, one at a time. Each drill has a class of its own, which no later publication could mend.
"""

import os
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial, update_wrapper
from pathlib import Path

from .air import Air
from .bucket import HELD_KEY, Backup, Bucket, Gate
from .device import Device
from .faults import Fault, Faults
from .machine import Machine
from .office import DRILLED, Office, Standby

# How long issuers that can reach each other and the fleet have to agree.
MERGE_S = 20
SPREAD_S = 10


class OfficeFaults(Faults):
    """For an issuer that keeps its state in its directory. The standby runs a copy of that."""

    machine: Office

    def __init__(self, offices: list[Office], air: Air, stop: threading.Event, rng: random.Random) -> None:
        super().__init__(offices[0], air, stop, rng)
        self.offices = offices
        self.standby: Standby | None = None
        self.witness: Device | None = None

    def rare_faults(self) -> list[Fault]:
        return [self.rebuild, self.restore_with_floor, self.overlap] + [self.copy] * bool(self.standby)

    def drills(self) -> list[Callable[[str], None]]:
        return [self.earlier_job, self.forgotten_revocation, self.forgotten_revocation]

    def plan_run(self, duration_s: float) -> None:
        """A short run deals few cards, so these come once in any case, in any order."""
        faults: list[Fault] = [self.rotate, self.revoke, *self.rare_faults()]
        for play, cls in zip(self.drills(), DRILLED, strict=False):
            faults.append(update_wrapper(partial(self.drill, play, cls), play))
        for fault in faults:
            self.plan(duration_s * self.rng.uniform(0.1, 0.8), fault)
        self.clock_fails_at = time.time() + duration_s / 2
        self.plan(duration_s / 2, self.set_clock)

    def deck(self) -> list[Fault]:
        return [*super().deck(), self.kill_publishers, *self.rare_faults()]

    def machines(self) -> Sequence[Machine]:
        return self.offices

    def linger(self, most_s: float) -> None:
        """A planned fault takes its time, even if the run is over."""
        time.sleep(self.rng.uniform(0, most_s))

    def upgrade(self) -> None:
        """Machines that share a bucket are upgraded in turn."""
        for office in self.offices:
            with office.switched_off(lose_power=self.rng.random() < 0.5):
                office.upgrade()
            office.start()

    def overlap(self) -> None:
        with self.job_under_way(self.machine, "revocations"):
            self.rng.choice(self.offices).publish("revocations", self.rng, urgent=True)

    def copy(self) -> None:
        assert self.standby
        with self.machine.switched_off(lose_power=False):
            self.standby.copy(self.machine)
        self.come_back()

    def rebuild(self) -> None:
        began = time.time()
        with self.machine.switched_off(lose_power=False):
            self.machine.rebuild()
            self.damaged(began)
            self.machine.note_loss("data-changed", began)
            self.machine.record.add("data-replaced", began, node=self.machine.name)
            # A machine that joins a bucket is a new one, and has forgotten nothing.
            if not self.machine.gate:
                self.machine.record.add("floor-replaced", began, node=self.machine.name)
        self.come_back()

    def kill_publishers(self) -> None:
        for _ in range(3):
            self.aim()
            self.machine.kill_commands()

    def after_power_cut(self) -> None:
        # Reading the log may finish a publication, which needs room.
        if not any((disk.root / "filler").exists() for disk in self.machine.disks):
            self.machine.note_log()

    def fragile(self) -> list[Path]:
        """All but what docs/keys.md says to back up."""
        vital = ("keys", "settings.json", "trust.json")
        return [path for path in super().fragile() if path.relative_to(self.machine.data).parts[0] not in vital]

    def new_keys(self, verb: str) -> None:
        self.machine.new_keys(verb)
        self.share_keys()

    def share_keys(self) -> None:
        for office in self.offices:
            office.take_keys(self.machine)
            # Earlier backups have retired keys.
            office.backups.clear()

    def rotate(self) -> None:
        self.new_keys("rotate")

    def revoke(self) -> None:
        self.new_keys("revoke")

    @contextmanager
    def job_under_way(self, office: Office, cls: str) -> Iterator[None]:
        """An ordinary publication waits for its bundle on a pipe, so it has surely begun before whatever is inside."""
        bundle, pipe = office.next_bundle(cls, self.rng), office.folder / "pipe"
        os.mkfifo(pipe)
        with ThreadPoolExecutor() as pool:
            job, feed = pool.submit(office.submit, cls, bundle, pipe, []), None
            while feed is None and not job.done():
                with suppress(OSError):
                    feed = os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
                time.sleep(0.01)
            begun_by = time.time()
            yield
            if feed is not None:
                os.set_blocking(feed, True)
                with suppress(BrokenPipeError), open(feed, "wb") as file:
                    file.write(bundle)
            office.note(job.result() | {"begun_by": begun_by})
        pipe.unlink()

    def drill(self, play: Callable[[str], None], cls: str) -> None:
        """Plays one, and notes what each machine says of its class once they agree, or have had the time to."""
        # Each machine looks, so that none notices an earlier mishap in the middle of the drill.
        standings = [office.standing(office.note_status("unprepared", [cls]), cls) for office in self.offices]
        if any(standing["is_doubted"] for standing in standings):
            self.machine.publish_again(cls, self.rng)
        self.deliver(self.machine, cls, urgent=False)
        # Devices may report a forgotten revocation only now, and its alarm would hide the lack of the drill's own.
        if self.machine.standing(self.machine.note_status("prepared", [cls]), cls)["is_doubted"]:
            self.machine.publish(cls, self.rng, urgent=True)
        began = time.time()
        play(cls)
        deadline = time.time() + MERGE_S
        while time.time() < deadline and not self.has_merged(cls, began, play == self.forgotten_revocation):
            time.sleep(0.5)
        for office in self.offices:
            office.note_status("merged", [cls])
            office.note_log(merged=[cls])

    def has_merged(self, cls: str, since: float, is_forgotten: bool) -> bool:
        """Whether all show one version, and have logged every publication or else complain of one that all had forgotten."""
        shown = [office.standing(office.status(), cls) for office in self.offices]
        acked = {one["sha"] for office in self.offices for one in office.acked if one["cls"] == cls and one["t0"] > since}
        is_logged = all(acked <= {sha for _, _, sha in office.log_entries()} for office in self.offices)
        return all(one == shown[0] for one in shown) and (is_logged or (is_forgotten and shown[0]["is_doubted"]))

    def deliver(self, office: Office, cls: str, urgent: bool = True) -> None:
        """Publishes, and gives that the time to reach the witness."""
        assert self.witness
        before, deadline = self.witness.identity(cls), time.time() + SPREAD_S
        office.publish(cls, self.rng, urgent)
        while office.name not in self.air.cut and self.witness.identity(cls) == before and time.time() < deadline:
            time.sleep(0.1)
        self.linger(1)

    def skew(self, office: Office) -> None:
        if time.time() > self.clock_fails_at:
            office.set_clock(self.rng.choice([0, -5, -90, 5]))

    def earlier_job(self, cls: str) -> None:
        with self.job_under_way(self.machine, cls):
            self.deliver(self.rng.choice(self.offices), cls)

    def forgotten_revocation(self, cls: str) -> None:
        """Every record of a revocation is rolled back, and a routine job runs before the issuer has heard the fleet."""
        with ExitStack() as stack:
            with self.rolled_back():
                self.deliver(self.machine, cls)
                for office in self.offices:
                    stack.enter_context(self.off_the_air(office))
            self.skew(self.machine)
            self.machine.publish(cls, self.rng, urgent=False)

    @contextmanager
    def rolled_back(self) -> Iterator[None]:
        """Afterwards, each machine is as it was before, with its floor."""
        dealers = [OfficeFaults([office], self.air, self.stop, self.rng) for office in self.offices]
        for dealer in dealers:
            dealer.back_up()
        taken = time.time()
        yield
        for dealer in dealers:
            office = dealer.machine
            replaced = dealer.replace([office.data, office.floor], office.backups[-1], with_floor=True)
            office.record.add("forgot", replaced, t1=replaced, node=office.name, since=taken)


class BucketFaults(OfficeFaults):
    """For two machines that share a bucket."""

    def __init__(self, offices: list[Office], bucket: Bucket, air: Air, stop: threading.Event, rng: random.Random) -> None:
        super().__init__(offices, air, stop, rng)
        self.bucket, self.bucket_backup = bucket, bucket.back_up()

    @property
    def other(self) -> Office:
        return next(office for office in self.offices if office is not self.machine)

    @staticmethod
    def gate(office: Office) -> Gate:
        assert office.gate
        return office.gate

    def rare_faults(self) -> list[Fault]:
        return [*super().rare_faults(), self.flaky_bucket, self.outage, self.restore_bucket]

    def drills(self) -> list[Callable[[str], None]]:
        own = [self.slow_first_request, self.earlier_job_in_outage, self.split, self.split, self.split_with_rotation]
        return [*own, self.forgotten_revocation, self.forgotten_by_bucket]

    def deck(self) -> list[Fault]:
        return [*super().deck(), *[self.flaky_bucket, self.outage] * 2]

    @contextmanager
    def all_shut(self, is_silent: bool = False) -> Iterator[None]:
        with self.gate(self.machine).shut(is_silent), self.gate(self.other).shut(is_silent):
            yield

    def flaky_bucket(self) -> None:
        for office in self.offices:
            self.gate(office).is_flaky = True
        self.linger(12)
        for office in self.offices:
            self.gate(office).is_flaky = False

    def outage(self) -> None:
        with self.rng.choice([self.all_shut, self.gate(self.machine).shut])(self.rng.random() < 0.3):
            self.linger(14)

    def put_back(self, backup: Backup) -> None:
        with self.all_shut():
            self.bucket.restore(backup)

    def restore_bucket(self) -> None:
        backup, self.bucket_backup = self.bucket_backup, self.bucket.back_up()
        self.put_back(backup)

    @contextmanager
    def rolled_back(self) -> Iterator[None]:
        backup = self.bucket.back_up()
        with ExitStack() as stack:
            with super().rolled_back():
                yield
                stack.enter_context(self.all_shut())
            self.bucket.restore(backup)

    def slow_first_request(self, cls: str) -> None:
        gate, file = self.gate(self.machine), self.machine.folder / "slow"
        file.write_bytes(bundle := self.machine.next_bundle(cls, self.rng))
        with ThreadPoolExecutor() as pool:
            job = pool.submit(self.machine.submit, cls, bundle, file, [], {"AWS_ACCESS_KEY_ID": HELD_KEY})
            while not gate.has_held.wait(0.1) and not job.done():
                pass
            begun_by = time.time()
            self.deliver(self.other, cls)
            gate.lets_through.set()
            self.machine.note(job.result() | {"begun_by": begun_by})

    def earlier_job_in_outage(self, cls: str) -> None:
        with ExitStack() as stack, self.job_under_way(self.other, cls):
            stack.enter_context(self.gate(self.machine).shut())
            self.deliver(self.machine, cls)

    def split(self, cls: str) -> None:
        """One machine reaches only the fleet, and the other only the bucket. Both publish, in either order."""
        self.skew(self.machine)
        turns = [(self.machine, True), (self.other, self.rng.random() < 0.3)]
        with self.gate(self.machine).shut(), self.off_the_air(self.other):
            for office, urgent in self.rng.sample(turns, 2):
                self.deliver(office, cls, urgent)

    def split_with_rotation(self, cls: str) -> None:
        with self.gate(self.machine).shut(), self.off_the_air(self.other):
            self.deliver(self.machine, cls)
            self.machine = self.other
            self.machine.new_keys("rotate")
            if self.rng.random() < 0.5:
                self.machine.publish(cls, self.rng, urgent=False)
        self.share_keys()

    def forgotten_by_bucket(self, cls: str) -> None:
        """Only the machine that revoked still has a record of it, and it is cut off while the other publishes."""
        backup = self.bucket.back_up()
        with self.off_the_air(self.other), ExitStack() as stack:
            with self.gate(self.other).shut():
                self.deliver(self.machine, cls)
                stack.enter_context(self.gate(self.machine).shut())
                self.bucket.restore(backup)
            self.skew(self.other)
            self.other.publish(cls, self.rng, urgent=False)
