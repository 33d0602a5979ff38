"""One run: build the mesh, load it and hurt it, let it heal, and then add devices to it."""

import random
import signal
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial

from .air import LOOPBACK, Air
from .device import Device
from .faults import DeviceFaults, Faults, OfficeFaults
from .machine import Site
from .office import STREAMS, Office, Standby
from .record import ISSUER, STANDBY

ALL, SMALL = list(STREAMS), list(STREAMS)[:2]
# Each device's classes and storage cap in MB. A small cap leaves no room to relay every other class.
MESH = {
    "gate-a": (ALL, 40),
    "gate-b": (ALL, 40),
    "truck-a": (ALL, 24),
    "truck-b": (ALL, 24),
    "truck-c": (SMALL, 2),
    "sensor": (SMALL, 2),
    "outpost": (SMALL, 2),
}
WRONG_CLOCKS = ["gate-b", "truck-b", "sensor"]
NEWCOMERS = ["new-a", "new-b", "new-c"]
# In a run with an earlier release, these keep it to the end.
NEVER_UPGRADED = ["gate-b", "truck-b", "outpost", *NEWCOMERS[:-1]]
# The promise: ten minutes of contact with a holder.
CONTACT_S = 600


class Run:
    def __init__(self, site: Site, seed: int) -> None:
        self.site, self.record, self.rng = site, site.record, random.Random(seed)
        self.over = threading.Event()
        self.air = air = Air(seed)
        air.wire(ISSUER, "gate-a")
        air.wire(ISSUER, "gate-b")
        air.wire(ISSUER, "outpost", one_way=True)
        air.wire(STANDBY, "gate-b")
        air.wire("truck-b", "sensor")
        air.radio(["gate-a", "gate-b", "truck-a", "truck-b", "truck-c", *NEWCOMERS])
        self.office = Office(site, air.links[ISSUER])
        self.standby = Standby(site, air.links[STANDBY])
        self.devices: list[Device] = []
        self.threads: list[threading.Thread] = []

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

    def add_device(self, name: str, classes: list[str], cap_mb: int, links: list[str]) -> Device:
        device = Device(self.site, name, classes, cap_mb, 8000 + len(self.devices), [*links, self.air.metered_link()])
        if name not in [*MESH, *NEVER_UPGRADED]:
            device.program = self.site.program
        self.devices.append(device)
        device.start()
        self.spawn(partial(device.watch_files, self.over))
        self.spawn(partial(device.watch_status, self.over))
        self.spawn(partial(device.watch_api, self.over, self.own_rng()))
        return device

    def drizzle(self, stop: threading.Event, rng: random.Random) -> None:
        while not stop.wait(0.05):
            self.air.flood(rng.choice([ISSUER, *MESH]), 25, rng)

    def hurt(self, duration_s: float) -> None:
        calm = threading.Event()
        work: list[Callable[[], None]] = [partial(self.drizzle, calm, self.own_rng())]
        for cls, stream in STREAMS.items():
            work += [partial(self.office.keep_publishing, cls, calm, self.own_rng()) for _ in range(stream.publishers)]
        dealers: list[Faults] = [DeviceFaults(device, self.air, calm, self.own_rng()) for device in self.devices]
        office = OfficeFaults(self.office, self.standby, self.air, calm, self.own_rng())
        office.plan_run(duration_s)
        for dealer in [*dealers, office]:
            if dealer.machine.name in WRONG_CLOCKS:
                dealer.clock_fails_at = 0
            if self.site.earlier and dealer.machine.name not in NEVER_UPGRADED:
                dealer.plan(duration_s * self.rng.uniform(0.1, 0.6), dealer.upgrade)
            work.append(partial(dealer.deal, 2.5 if dealer.machine is self.office else 1.5))
        threads = [self.spawn(one) for one in work]
        time.sleep(duration_s)
        calm.set()
        for thread in threads:
            thread.join()

    def settle(self, stage: str, devices: list[Device], newest: dict[str, int]) -> None:
        """Waits for the newest versions and their hooks. The record decides whether they came."""

        def is_settled(device: Device) -> bool:
            shown = device.read_status().get("classes", {})
            hooked = {(run[3], int(run[4])) for run in device.hook_runs()}
            return all(shown.get(c, {}).get("version") == newest[c] and (c, newest[c]) in hooked for c in device.classes)

        began, waiting = time.time(), devices
        while (waiting := [device for device in waiting if not is_settled(device)]) and time.time() < began + CONTACT_S:
            time.sleep(1)
        self.record.add("settled", began, stage=stage, late=[device.name for device in waiting])

    def await_quiet_issuer(self) -> None:
        """Gateways go on fetching what they only relay, and that is not the newcomers' doing."""
        deadline, before = time.time() + CONTACT_S, -1e9
        while self.air.issuer_wire_bytes - before > 5000 and time.time() < deadline:
            before = self.air.issuer_wire_bytes
            time.sleep(3)

    def issuer_files(self) -> dict[str, int]:
        """Without those that are being written, as the floor is at each heartbeat."""
        while not (files := self.office.steady_files()):
            time.sleep(0.1)
        return {name: length for name, length in files.items() if not name.endswith(".tmp")}

    def grow(self, newest: dict[str, int]) -> None:
        """Three new devices on the radio, and then one that talks to the issuer itself."""
        self.await_quiet_issuer()
        began, files, sent = time.time(), self.issuer_files(), self.air.issuer_wire_bytes
        self.settle("newcomers", [self.add_device(name, ALL, 40, self.air.links[name]) for name in NEWCOMERS], newest)
        sent = self.air.issuer_wire_bytes - sent
        link = f"udp://{LOOPBACK}:0?peer={LOOPBACK}:{self.air.ears[ISSUER][0][1]}"
        self.settle("guest", [self.add_device("guest", SMALL, 4, [link])], newest)
        fetched = sum(len(bundle) for bundle in self.office.sources.values()) // 2
        fields = {"before": files, "after": self.issuer_files(), "sent_bytes": sent, "fetched_bytes": fetched}
        self.record.add("growth", began, **fields)

    def finish(self) -> None:
        self.record.add("end")
        for device in self.devices:
            device.read_status()
            for cls in device.classes:
                device.read_active(cls)
                device.read_api(f"/bundles/{cls}")
        self.office.note_log()
        self.over.set()
        for thread in self.threads:
            thread.join()
        for machine in [self.office, self.standby, *self.devices]:
            machine.stop(signal.SIGTERM)
            for line in machine.log.read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.record.add("trouble", node=machine.name, what=line)
        for device in self.devices:
            device.note_hooks()
        self.air.tap.write(self.record)
        self.record.add("junk", frames=self.air.junk_frames, stamped=self.air.stamped_forgeries)

    def play(self, duration_s: float) -> None:
        self.spawn(partial(self.air.carry, self.over))
        self.office.start()
        for name, (classes, cap_mb) in MESH.items():
            self.add_device(name, classes, cap_mb, self.air.links[name])
        # Twice, so that even the shortest run has a superseded version of each class.
        for cls in ALL * 2:
            self.office.publish(cls, self.rng)
        self.hurt(duration_s)
        # Publishing every class again would hide a device that is stuck until the next release.
        for cls in self.office.classes_in_doubt():
            self.office.publish(cls, self.rng)
        newest = {shown["class"]: shown["version"] for shown in self.office.status()["classes"]}
        self.settle("after the faults", self.devices, newest)
        self.grow(newest)
        self.finish()
