"""A run in which operators also stage and schedule releases, with drills of that before and after the faults."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial, update_wrapper

from .clock import DAY_S
from .device import MAX_AGE_S, Device
from .drills import OfficeFaults
from .faults import DeviceFaults, Fault
from .office import ROLLED
from .operators import GROUPS, Operator
from .orders import EVERYONE, PROMOTE, STAGE, due_release
from .record import STAGED_STEP, Event
from .remote import BUDGETS, LISTENERS, RemoteRun
from .run import CONTACT_S, UNHURT, Run

STAGED, SCHEDULED, BOTH, CANCELLED = ROLLED
# How far ahead a drill schedules a release.
NOTICE_S = 40
# A device with no time service is late by as long as its freshest signed time took to arrive.
LATE_S = 15
HEARTBEAT_S = 60


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class RolloutRun(Run):
    def lay_out(self) -> None:
        super().lay_out()
        self.record.add("rollouts", classes=list(ROLLED))
        self.classes += ROLLED

    def operator(self, cls: str) -> Operator:
        return Operator(self.offices, cls, self.own_rng())

    def takers(self, cls: str) -> list[Device]:
        """A device that was late has failed the run, so no drill waits for it again."""
        return [device for device in self.devices if cls in device.classes and device not in self.late]

    def make_device(self, name: str, classes: list[str], cap_mb: int, links: list[str]) -> Device:
        rolled = [] if name in BUDGETS else [cls for cls in ROLLED if cls != STAGED or name not in LISTENERS]
        device = super().make_device(name, [*classes, *rolled], cap_mb + 1, links)
        device.join_groups([*GROUPS, ""][len(self.devices) % 4].split())
        return device

    def due(self, device: Device, newest: dict[str, int]) -> dict[str, int]:
        staged = {(one["cls"], one["version"] - STAGED_STEP): one for one in self.air.tap.staged_releases()}
        return {cls: due_release({"version": at}, staged.get((cls, at)), device.member)["version"] for cls, at in newest.items()}

    def hooked(self, device: Device, shown: Event) -> set[tuple[str, int]]:
        last = {run[3]: run[5] for run in device.hook_runs() if run[3] in ROLLED}
        return super().hooked(device, shown) | {(cls, one["version"]) for cls, one in shown.items() if one["sha256"] == last.get(cls)}

    def drill_widening(self) -> None:
        """It leaves the stage standing."""
        operator = self.operator(STAGED)
        operator.publish(urgent=True)
        for verb, share, groups in ((STAGE, 500, GROUPS[:1]), (PROMOTE, 4000, [])):
            self.expect(operator.give(verb, share, groups))
            self.settle(f"a stage of {share // 100}%", self.takers(STAGED), self.newest)

    def expect(self, order: Event) -> Event:
        if order["code"]:
            self.record.add("trouble", node=order["node"], what=f"a drill's order failed: {order['error']}")
        return order

    def drill_schedule(self) -> None:
        """Each device that holds the scheduled bundle loses its links until after the date, and most suffer a fault too."""
        operator = self.operator(SCHEDULED)
        operator.publish(urgent=True)
        order = self.expect(operator.give(STAGE, EVERYONE, date=int(time.time()) + NOTICE_S))
        devices = self.takers(SCHEDULED)

        def is_ready(device: Device) -> bool:
            shown = device.read_status().get("classes", {}).get(SCHEDULED, {}).get("rollout") or {}
            progress = shown.get("progress")
            return bool(shown.get("sha256") == order["offers"] and progress and progress["have_bytes"] >= progress["total_bytes"])

        while (ready := list(filter(is_ready, devices))) != devices and time.time() < order["terms"]["date"] - NOTICE_S / 2:
            time.sleep(1)
        with ThreadPoolExecutor(len(devices)) as pool:
            list(pool.map(partial(self.keep_vigil, order), [DeviceFaults(device, self.air, self.over, self.own_rng()) for device in ready]))
        self.settle("a date", self.takers(STAGED), self.newest)

    def keep_vigil(self, order: Event, dealer: DeviceFaults) -> None:
        device = dealer.machine

        def lose_power() -> None:
            with device.switched_off(lose_power=True):
                pass
            device.start()

        def kill() -> None:
            device.stop()
            device.start()

        faults: list[Fault] = dealer.rng.choices([kill, lose_power], k=dealer.rng.randint(0, 2))
        if device.name in self.wrong_clocks:
            faults.append(partial(device.set_clock, dealer.rng.choice([90, -90, 2 * DAY_S])))
        with dealer.off_the_air(device):
            for fault in dealer.rng.sample(faults, len(faults)) * (device.name not in UNHURT):
                # A verified symbol is promised to be on disk within 3 s.
                time.sleep(5)
                fault()
            sleep_until(max(time.time(), order["terms"]["date"]) + LATE_S)
            self.record.add("vigil", node=device.name, wanted=order["offers"], sha=device.read_active(SCHEDULED), said=device.read_status())
        if device.name in self.wrong_clocks:
            device.set_clock(0)

    def forgotten_cancellation(self, issuer: OfficeFaults) -> None:
        """Every record of a revocation is rolled back, and the date that it cancelled comes before the issuer has heard the fleet."""
        operator = Operator([issuer.machine], CANCELLED, issuer.rng)
        issuer.deliver(issuer.machine, CANCELLED)
        operator.give(STAGE, EVERYONE, date=(date := int(time.time()) + NOTICE_S // 2))
        with ExitStack() as stack:
            with issuer.rolled_back():
                issuer.deliver(issuer.machine, CANCELLED)
                for office in self.offices:
                    stack.enter_context(issuer.off_the_air(office))
            sleep_until(max(time.time(), date) + LATE_S)
            operator.give(PROMOTE, EVERYONE)

    def plan_issuer(self, issuer: OfficeFaults, duration_s: float) -> None:
        super().plan_issuer(issuer, duration_s)
        drill = update_wrapper(partial(self.forgotten_cancellation, issuer), self.forgotten_cancellation)
        issuer.plan(duration_s * self.rng.uniform(0.1, 0.4), drill)

    def load(self, calm: threading.Event) -> list[Callable[[], None]]:
        kinds = ((cls, cls != SCHEDULED, cls != STAGED) for cls in (STAGED, SCHEDULED, BOTH))
        return [*super().load(calm), *(partial(self.operator(cls).keep_ordering, calm, staged, dated) for cls, staged, dated in kinds)]

    def hurt(self, duration_s: float) -> None:
        self.drill_widening()
        self.drill_schedule()
        super().hurt(duration_s)

    def heal(self) -> dict[str, int]:
        """Newcomers and the last reads meet a stage and a schedule."""
        super().heal()
        self.drill_schedule()
        self.drill_widening()
        self.expect(self.operator(SCHEDULED).give(STAGE, EVERYONE, date=int(time.time()) + 3 * DAY_S))
        return self.settle("a schedule", self.takers(SCHEDULED), self.newest)

    def finish(self) -> None:
        """Waits until only a heartbeat can make a device fresh, and one has."""
        time.sleep(MAX_AGE_S)
        self.record.add("at-rest")
        deadline, waiting = time.time() + CONTACT_S, [device for device in self.devices if device.name in UNHURT]
        while waiting and time.time() < deadline:
            waiting = [one for one in waiting if (one.read_status().get("heartbeat_age_s") or HEARTBEAT_S) > MAX_AGE_S / 3]
            time.sleep(1)
        super().finish()


class RemoteRolloutRun(RolloutRun, RemoteRun):
    """Rollouts that travel by gateways and mirrors."""
