"""A run whose trucks are out on the road: behind a carrier's NAT, on mirrors, or under a beam of 4 kbit/s."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import count, repeat

from .air import LOOPBACK, LOSS
from .carrier import Carrier
from .device import Device
from .faults import DeviceFaults, Fault, Faults
from .mirror import Mirror
from .office import DRILLED, KEYS, LISTS, ZONES
from .pushes import SAVE_S, PushFaults
from .record import ISSUER, WITNESS
from .run import ALL, SMALL, Run

# Each of these trucks has one gateway and no other link, so nothing can hide a push that is lost.
GATEWAYS = {f"gate-{letter}": [f"cell-{letter}1", f"cell-{letter}2"] for letter in "abc"}
WRITERS, SERVER = ["gate-a", "gate-b"], f"{LOOPBACK}:9000"
# The first asks for far more than it can pay for, and never loses the record of its spending.
BUDGETS = {"spender": (5_000_000, "&relay=all"), "saver": (1_000_000, "")}
LISTENERS, READERS = ["sensor", "sky"], ["web-a", "web-b", "web-c"]
EVERY, CELLULAR = [*ALL, *LISTS], [*SMALL, KEYS, *DRILLED]
MESH = {
    **{gateway: (EVERY, 40) for gateway in GATEWAYS},
    **{truck: (CELLULAR, 2) for trucks in GATEWAYS.values() for truck in trucks},
    **{truck: ([KEYS], 24) for truck in BUDGETS},
    **{truck: ([*LISTS, *DRILLED, *list(ZONES)[::6]], 2) for truck in LISTENERS},
    **{truck: ([*ALL, KEYS], 24) for truck in READERS},
    "outpost": (SMALL, 2),
    WITNESS: (DRILLED, 2),
}
WRONG_CLOCKS = ["gate-b", "cell-a2", "saver", "sensor", "web-b"]
NEVER_UPGRADED = ["gate-c", "cell-a1", "cell-b1", "cell-c1", "outpost", "new-a"]
# Whether the gateways keep their rows, in each round of the drills.
ROUNDS = [True, True, False, True, False]


class SpenderFaults(DeviceFaults):
    def deck(self) -> list[Fault]:
        return [self.kill, self.restart, self.pause, self.cut_off, self.flood, self.full_disk, self.power_cut]


class RemoteRun(Run):
    mesh, wrong_clocks, never_upgraded = MESH, WRONG_CLOCKS, NEVER_UPGRADED

    def lay_out(self) -> None:
        air = self.air
        self.record.add("remote", listeners=LISTENERS)
        self.streams = {cls: stream for cls, stream in self.streams.items() if cls != "atlas"} | LISTS | ZONES
        self.classes = [*self.streams, *(cls for cls in self.classes if cls in DRILLED)]
        self.carrier, self.mirror = Carrier(air), Mirror(self.site, air, self.own_rng())
        air.wire(ISSUER, "gate-c")
        for gateway, trucks in GATEWAYS.items():
            self.carrier.add_gateway(gateway)
            for truck in trucks:
                self.carrier.add_truck(truck, [gateway])
        for truck, (budget_bytes, options) in BUDGETS.items():
            self.carrier.add_truck(truck, ["gate-a", "gate-c"], f"&budget={budget_bytes}{options}")
        for truck in ("new-a", "new-b"):
            self.carrier.add_truck(truck, WRITERS)
        for truck in LISTENERS:
            air.wire(ISSUER, truck, one_way=True, beam="rate=4kbit&mtu=256")
        air.lies["sensor"] = 50
        for truck in ("web-a", "web-b", "new-c"):
            air.add_link(truck, self.mirror.link(truck), None)
        air.add_link("web-c", f"http://{SERVER}/", None)

    def make_device(self, name: str, classes: list[str], cap_mb: int, links: list[str]) -> Device:
        device = super().make_device(name, classes, cap_mb, links)
        device.slack = 2
        if name in WRITERS:
            device.arguments += [f"--mirror={self.mirror.root}", *[f"--serve={SERVER}"] * (name == WRITERS[0])]
        return device

    def make_dealer(self, device: Device, calm: threading.Event) -> Faults:
        return (SpenderFaults if device.name == "spender" else DeviceFaults)(device, self.air, calm, self.own_rng())

    def keep_billing(self) -> None:
        while not self.over.wait(0.5):
            for truck, (budget_bytes, _) in BUDGETS.items():
                self.record.add("bill", time.time(), node=truck, bytes=self.carrier.billed_bytes[truck], budget=budget_bytes)

    def watch_fountain(self) -> None:
        """A listener writes this file only when it has verified a fountain's symbols."""
        while not self.over.wait(1):
            for device in (one for one in self.devices if one.name in LISTENERS):
                with device.in_use(), suppress(OSError):
                    self.record.add("fountain", node=device.name, bytes=(device.data / "cache/node.fountain").stat().st_size)

    def hurt(self, duration_s: float) -> None:
        calm = threading.Event()
        dealing = self.spawn(partial(self.mirror.deal, calm))
        self.air.lies["cell-b2"] = 1
        super().hurt(duration_s)
        del self.air.lies["cell-b2"]
        calm.set()
        dealing.join()

    def revoke(self) -> str:
        return str(self.offices[0].try_publishing(KEYS, self.rng, ["--urgent"])["sha"])

    def drill_pushes(self) -> None:
        """No frame is lost by chance meanwhile, so a truck that waits shows a push that was not made."""
        named = {device.name: device for device in self.devices}
        dealers = [
            PushFaults(named[gateway], [named[truck] for truck in trucks], self.carrier, self.own_rng())
            for gateway, trucks in GATEWAYS.items()
        ]
        turns = {has_rows: count(self.rng.randrange(20)) for has_rows in (True, False)}
        self.air.loss = 0
        for has_rows in ROUNDS:
            time.sleep(SAVE_S)
            for dealer in dealers:
                dealer.set_trap()
            with ThreadPoolExecutor() as pool:
                sha = pool.submit(self.revoke)
                decks = [dealer.keeping_rows() if has_rows else dealer.losing_rows() for dealer in dealers]
                faults = [deck[next(turns[has_rows]) % len(deck)] for deck in decks]
                list(pool.map(PushFaults.play, dealers, faults, repeat(sha)))
        self.air.loss = LOSS

    def heal(self) -> dict[str, int]:
        # A spent budget may hold back a routine release, so those trucks are judged once the last release is urgent.
        self.settle("after the faults", [one for one in self.devices if one.name not in BUDGETS], self.newest)
        self.drill_pushes()
        return self.settle("after the pushes", self.devices, self.newest)

    def play(self, duration_s: float) -> None:
        threading.Thread(target=self.mirror.server.serve_forever, daemon=True).start()
        for work in (self.carrier.carry, self.mirror.watch):
            self.spawn(partial(work, self.over))
        self.spawn(self.keep_billing)
        self.spawn(self.watch_fountain)
        super().play(duration_s)
