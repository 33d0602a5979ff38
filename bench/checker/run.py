"""One run: build the mesh, load it and hurt it, let it heal, and then add devices to it."""

import random
import signal
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial

from .air import LOOPBACK, Air
from .bucket import Bucket, Gate
from .device import Device
from .drills import BucketFaults, OfficeFaults
from .faults import DeviceFaults, Faults
from .machine import Machine, Site
from .office import DRILLED, STREAMS, Office, Standby
from .record import ISSUER, STANDBY, WITNESS, Event

ALL, SMALL = [*STREAMS, *DRILLED], list(STREAMS)[:2]
# Each device's classes and storage cap in MB. A small cap leaves no room to relay every other class.
MESH = {
    "gate-a": (ALL, 40),
    "gate-b": (ALL, 40),
    "truck-a": (ALL, 24),
    "truck-b": (ALL, 24),
    "truck-c": (SMALL, 2),
    "sensor": (SMALL, 2),
    "outpost": (SMALL, 2),
    WITNESS: (DRILLED, 2),
    "annex": (DRILLED, 2),
}
UNHURT = [WITNESS, "annex"]
WRONG_CLOCKS = ["gate-b", "truck-b", "sensor"]
NEWCOMERS = ["new-a", "new-b", "new-c"]
# In a run with an earlier release, these keep it to the end.
NEVER_UPGRADED = ["gate-b", "truck-b", "outpost", "annex", *NEWCOMERS[:-1]]
# The promise: ten minutes of contact with a holder.
CONTACT_S = 600
# Two heartbeats end the wait of a device whose clock was fast, unless it has the open bug. This is the time for four.
ADOPT_S = 240


class Run:
    """The fleet of a yard, on wires and a radio."""

    mesh, wrong_clocks, never_upgraded = MESH, WRONG_CLOCKS, NEVER_UPGRADED

    def __init__(self, site: Site, seed: int, has_bucket: bool) -> None:
        self.site, self.record, self.rng = site, site.record, random.Random(seed)
        self.over = threading.Event()
        self.air = air = Air(seed)
        air.wire(ISSUER, "gate-a")
        air.wire(ISSUER, "gate-b")
        air.wire(ISSUER, "outpost", one_way=True)
        air.wire(STANDBY, "gate-b")
        for name in (ISSUER, STANDBY):
            air.wire(name, WITNESS)
        self.record.add("site", has_bucket=has_bucket)
        # With a bucket, the time goes to the drills and not to the largest class.
        self.streams = dict(list(STREAMS.items())[: -1 if has_bucket else None])
        self.classes = [*self.streams, *DRILLED[: None if has_bucket else 3]]
        self.lay_out()
        self.bucket = Bucket(site) if has_bucket else None
        self.offices = [Office(site, ISSUER, air.links[ISSUER], self.gate(ISSUER))]
        if has_bucket:
            self.offices.append(Office(site, STANDBY, air.links[STANDBY], self.gate(STANDBY), self.offices[0]))
        self.standby = None if has_bucket else Standby(site, air.links[STANDBY])
        self.devices: list[Device] = []
        self.late: list[Device] = []
        self.threads: list[threading.Thread] = []

    def lay_out(self) -> None:
        self.air.wire("annex", WITNESS)
        self.air.wire("truck-b", "sensor")
        self.air.radio(["gate-a", "gate-b", "truck-a", "truck-b", "truck-c", *NEWCOMERS])

    def gate(self, name: str) -> Gate | None:
        return Gate(self.bucket, name, self.own_rng()) if self.bucket else None

    def spawn(self, work: Callable[[], None]) -> threading.Thread:
        def guarded() -> None:
            try:
                work()
            except Exception:  # noqa: BLE001 - a thread that died in silence would leave a record that looks clean
                self.record.add("trouble", node="the checker", what=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def own_rng(self) -> random.Random:
        return random.Random(self.rng.random())

    def make_device(self, name: str, classes: list[str], cap_mb: int, links: list[str]) -> Device:
        # A record does not say which link a budget is of, so each device has just one.
        metered = [] if any("budget=" in link for link in links) else [self.air.metered_link()]
        return Device(self.site, name, classes, cap_mb, 8000 + len(self.devices), [*links, *metered])

    def make_dealer(self, device: Device, calm: threading.Event) -> Faults:
        return DeviceFaults(device, self.air, calm, self.own_rng())

    def add_device(self, name: str, classes: list[str], cap_mb: int, links: list[str]) -> Device:
        classes = [cls for cls in classes if cls in self.classes]
        device = self.make_device(name, classes, cap_mb, links)
        if name not in self.never_upgraded and (name not in self.mesh or name == WITNESS):
            device.upgrade()
        self.devices.append(device)
        device.start()
        self.spawn(partial(device.watch_files, self.over))
        self.spawn(partial(device.watch_status, self.over))
        self.spawn(partial(device.watch_api, self.over, self.own_rng()))
        return device

    def drizzle(self, stop: threading.Event, rng: random.Random) -> None:
        while not stop.wait(0.05):
            # Replays would bring news to an issuer that is meant to hear none.
            if (name := rng.choice([ISSUER, *self.mesh])) != ISSUER or name not in self.air.cut:
                self.air.flood(name, 25, rng)

    def keep_publishing(self, cls: str, stop: threading.Event, rng: random.Random) -> None:
        while not stop.wait(rng.expovariate(1 / self.streams[cls].gap_s)):
            rng.choice(self.offices).publish(cls, rng)

    def load(self, calm: threading.Event) -> list[Callable[[], None]]:
        work: list[Callable[[], None]] = [partial(self.drizzle, calm, self.own_rng())]
        for cls, stream in self.streams.items():
            work += [partial(self.keep_publishing, cls, calm, self.own_rng()) for _ in range(stream.publishers)]
        return work

    def plan_issuer(self, issuer: OfficeFaults, duration_s: float) -> None:
        issuer.plan_run(duration_s)

    def hurt(self, duration_s: float) -> None:
        calm = threading.Event()
        work = self.load(calm)
        hurt = [device for device in self.devices if device.name not in UNHURT]
        dealers = [self.make_dealer(device, calm) for device in hurt]
        for dealer in dealers:
            if dealer.machine.name in self.wrong_clocks:
                dealer.clock_fails_at = 0
            if dealer.machine.program == self.site.earlier and dealer.machine.name not in self.never_upgraded:
                dealer.plan(duration_s * self.rng.uniform(0.1, 0.6), dealer.upgrade)
            work.append(partial(dealer.deal, 1.5))
        due = threading.Event()
        tools = self.air, due, self.own_rng()
        issuer = BucketFaults(self.offices, self.bucket, *tools) if self.bucket else OfficeFaults(self.offices, *tools)
        issuer.standby, issuer.witness = self.standby, next(one for one in self.devices if one.name == WITNESS)
        if self.site.earlier:
            # The faults of the earlier issuer are known, so it suffers none.
            issuer.plan(0, issuer.upgrade)
        self.plan_issuer(issuer, duration_s)
        threads, dealing = [self.spawn(one) for one in work], self.spawn(partial(issuer.deal, 2.5))
        time.sleep(duration_s)
        # The load goes on until the issuer has had all that was planned for it.
        due.set()
        dealing.join()
        calm.set()
        for thread in threads:
            thread.join()

    def newest(self) -> dict[str, int]:
        """By the issuer's status, after the operator has done what that asks."""
        # Publishing every class again would hide a device that is stuck until the next release.
        for office in self.offices:
            for cls in office.classes_in_doubt(self.classes):
                self.record.add("republished", node=office.name, cls=cls)
                office.publish_again(cls, self.rng)
        return {shown["class"]: shown["version"] for shown in self.offices[0].status()["classes"]}

    def due(self, device: Device, newest: dict[str, int]) -> dict[str, int]:
        """The versions that a device should run while the issuer has these."""
        return newest

    def hooked(self, device: Device, shown: Event) -> set[tuple[str, int]]:
        """The classes and versions whose hooks have run. `shown` has the classes in the device's status."""
        return {(run[3], int(run[4])) for run in device.hook_runs()}

    def settle(self, stage: str, devices: list[Device], ask: Callable[[], dict[str, int]]) -> dict[str, int]:
        """Waits for the versions that `ask` gives, and their hooks. The record decides whether they came."""

        def is_settled(device: Device, newest: dict[str, int]) -> bool:
            shown = device.read_status().get("classes", {})
            due, hooked = self.due(device, newest), self.hooked(device, shown)
            return all(shown.get(c, {}).get("version") == due[c] and (c, due[c]) in hooked for c in device.classes)

        began, newest = time.time(), ask()
        while time.time() < began + CONTACT_S:
            waiting = [device for device in devices if not is_settled(device, newest)]
            # A device that was cut off may have brought the issuer news of a conflict.
            if newest == (newest := ask()) and not waiting:
                break
            for device in waiting if time.time() > began + ADOPT_S else []:
                if device.waits_for_fast_clock(newest):
                    device.adopt()
            time.sleep(1)
        self.late += waiting
        self.record.add("settled", began, stage=stage, late=[device.name for device in waiting])
        return newest

    def heal(self) -> dict[str, int]:
        return self.settle("after the faults", self.devices, self.newest)

    def await_quiet_issuer(self) -> None:
        """Gateways go on fetching what they only relay, and that is not the newcomers' doing."""
        deadline, before = time.time() + CONTACT_S, -1e9
        while self.air.issuer_wire_bytes - before > 5000 and time.time() < deadline:
            before = self.air.issuer_wire_bytes
            time.sleep(3)

    def issuer_files(self) -> dict[str, int]:
        """Without those that are being written, as the floor is at each heartbeat."""
        while not (files := self.offices[0].steady_files()):
            time.sleep(0.1)
        return {name: length for name, length in files.items() if not name.endswith(".tmp")}

    def grow(self, newest: dict[str, int]) -> None:
        """Three new devices on the radio, and then one that talks to the issuer itself."""
        for device in self.devices:
            device.slack = 5
        self.await_quiet_issuer()
        began, files, sent = time.time(), self.issuer_files(), self.air.issuer_wire_bytes
        self.settle("newcomers", [self.add_device(name, ALL, 40, self.air.links[name]) for name in NEWCOMERS], newest.copy)
        sent = self.air.issuer_wire_bytes - sent
        link = f"udp://{LOOPBACK}:0?peer={LOOPBACK}:{self.air.ears[ISSUER][0][1]}"
        self.settle("guest", [self.add_device("guest", SMALL, 4, [link])], newest.copy)
        fetched = sum(len(bundle) for bundle in self.offices[0].sources.values()) // 2
        fields = {"before": files, "after": self.issuer_files(), "sent_bytes": sent, "fetched_bytes": fetched}
        self.record.add("growth", began, **fields)

    def finish(self) -> None:
        self.record.add("end")
        for device in self.devices:
            device.read_status()
            for cls in device.classes:
                device.read_active(cls)
                device.read_api(f"/bundles/{cls}")
        for office in self.offices:
            office.note_status("verdict", self.classes)
            office.note_log(merged=self.classes)
            office.note_audit()
        self.over.set()
        for thread in self.threads:
            thread.join()
        machines: list[Machine | None] = [*self.offices, self.standby, *self.devices]
        for machine in filter(None, machines):
            machine.stop(signal.SIGTERM)
            for line in machine.log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.record.add("trouble", node=machine.name, what=line)
        for device in self.devices:
            device.note_hooks()
        if self.bucket:
            self.bucket.stop()
        self.air.tap.write(self.record)
        self.record.add("junk", frames=self.air.junk_frames, stamped=self.air.stamped_forgeries)

    def play(self, duration_s: float) -> None:
        self.spawn(partial(self.air.carry, self.over))
        for office in self.offices:
            office.start()
        for name, (classes, cap_mb) in self.mesh.items():
            self.add_device(name, classes, cap_mb, self.air.links[name])
        # Twice, so that even the shortest run has a superseded version of each busy class.
        for cls in [*self.streams, *self.classes]:
            self.offices[0].publish(cls, self.rng, urgent=None if cls in self.streams else False)
        self.hurt(duration_s)
        self.grow(self.heal())
        self.finish()
