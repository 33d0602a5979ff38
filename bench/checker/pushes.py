"""Drills in which a gateway has a fault just after the first frame of a revocation's push."""

import random
import shutil
import threading
import time
from concurrent.futures import Future
from pathlib import Path

from .carrier import Carrier
from .device import Device
from .faults import DeviceFaults, Fault
from .office import KEYS
from .run import CONTACT_S

# A gateway saves a new row within 3 s.
SAVE_S = 5


class PushFaults(DeviceFaults):
    def __init__(self, gateway: Device, trucks: list[Device], carrier: Carrier, rng: random.Random) -> None:
        super().__init__(gateway, carrier.air, threading.Event(), rng)
        self.trucks, self.carrier = trucks, carrier

    def keeping_rows(self) -> list[Fault]:
        return [self.kill, self.pause, self.cut_off, self.power_cut, self.restart]

    def losing_rows(self) -> list[Fault]:
        return [self.restore, self.wipe, self.old_rows, self.empty_rows]

    def aim(self) -> None:
        """The trap has chosen the moment."""

    def come_back(self) -> None:
        self.carrier.traps.pop(self.machine.name)
        super().come_back()

    def tables(self) -> list[Path]:
        """Stops the gateway, and gives the files of its rows."""
        self.machine.stop()
        return list(self.machine.data.glob("guests/*"))

    def empty_rows(self) -> None:
        for table in self.tables():
            table.write_bytes(b"")
        self.come_back()

    def old_rows(self) -> None:
        """Its trucks have had other ports since."""
        for table in self.tables():
            copies = (backup / "guests" / table.name for backup in self.machine.backups)
            if old := next(filter(Path.exists, copies), None):
                shutil.copy(old, table)
        self.come_back()

    def set_trap(self) -> None:
        self.carrier.traps[self.machine.name] = threading.Event()

    def play(self, fault: Fault, sha: Future[str]) -> None:
        """Notes when the gateway is back with the revocation, and when each of its trucks has that."""
        gateway = self.machine
        self.carrier.traps[gateway.name].wait(CONTACT_S)
        began = time.time()
        fault()
        self.carrier.traps.pop(gateway.name, None)
        gateway.record.add("fault", began, node=gateway.name, name=fault.__name__)
        arrived: dict[str, float | None] = {device.name: None for device in [gateway, *self.trucks]}
        while not all(arrived.values()) and time.time() < began + CONTACT_S:
            for device in [gateway, *self.trucks]:
                if not arrived[device.name] and device.read_active(KEYS) == sha.result():
                    arrived[device.name] = time.time()
            time.sleep(0.2)
        for truck in self.trucks:
            fields = {"name": fault.__name__, "has_rows": fault in self.keeping_rows()}
            fields |= {"holds_at": arrived[gateway.name], "arrived_at": arrived[truck.name]}
            gateway.record.add("push", began, node=gateway.name, truck=truck.name, **fields)
