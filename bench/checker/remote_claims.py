"""The claims of docs/testing.md about gateways, mirrors, carriers' bills and the slow beam."""

from itertools import pairwise

from .claims import LOSE_BUDGET, Claim, Faults, History, unsaved_budgets
from .clock import DAY_S
from .record import Event, group
from .run import CONTACT_S

KEEPALIVE_S = 50
# After a cut of 10 s, a push's next call comes within this time. It is well short of a keepalive's pause.
CALL_S = 25
# A budget's buckets hold the first share of it, and gain the second each day.
HELD_SHARE, REFILL_SHARE = 0.3, 0.7
# A truck cannot refuse the frames that are on their way, or the revocations that gateways push.
UNASKED_SHARE = 0.1
# This is about ten symbols of the slow beam's fountain.
FOUNTAIN_BYTES = 2000
# A writer may be paused for 6 s between reading the roots and writing the head.
WRITER_STEP_S = 7


def pushes_resume(history: History) -> Faults:
    """Times count from when the gateway is back and has the revocation active, so its slow start is no excuse and no fault."""
    for push in history.of["push"]:
        if not push["holds_at"] or not push["arrived_at"]:
            yield "no revocation within ten minutes", push
        elif push["arrived_at"] - push["holds_at"] > CALL_S + (0 if push["has_rows"] else KEEPALIVE_S):
            yield "a truck waited beside a gateway that had its revocation", push


def mirrors_stay_whole(history: History) -> Faults:
    def was_replaced(since: float, by: float) -> bool:
        return any(since < one["t1"] and one["t0"] < by for one in history.of["head-replaced"])

    def was_lost(version: int, by: float) -> bool:
        return any(version in one["versions"] and one["t0"] < by for one in history.of["statements-lost"])

    def lacked_next_root(head: Event) -> bool:
        root = (head["epoch"] + 1) << 40
        losses = sum(one["versions"].count(root) for one in history.of["statements-lost"] if one["t0"] < head["t1"])
        return losses > sum(one["version"] == root and one["t1"] + WRITER_STEP_S < head["t0"] for one in history.of["root-back"])

    def recovers(cls: str, version: int, drop: Event) -> bool:
        later = (one for one in history.of["head"] if one["versions"] and drop["t1"] < one["t1"] < drop["t1"] + CONTACT_S)
        return any(one["versions"].get(cls, 0) >= version for one in later)

    for first, second in pairwise(history.of["head"]):
        if was_replaced(first["t0"], second["t1"]):
            continue
        if second["versions"] is None:
            yield "the head is torn", second
        elif not all(was_lost(version, second["t1"]) for version in second["missing"]):
            yield "the head names a statement that the mirror lacks", second
        for cls, version in first["versions"].items() if first["versions"] and second["versions"] is not None else []:
            # A new root may end the key that signed a class.
            is_ended = cls not in second["versions"] and first["epoch"] < second["epoch"]
            if second["versions"].get(cls, 0) >= version or is_ended or was_lost(version, second["t1"]):
                continue
            # A writer that lacks a root cannot verify what that signed, for as long as the mirror lacks it too.
            if not (second["epoch"] < version >> 40 and lacked_next_root(second)):
                yield "the head went back", (cls, first, second)
            elif not recovers(cls, version, second):
                yield "the head did not recover from a lost root", (cls, first, second)


def budgets_cap_bills(history: History) -> Faults:
    """A link that carries more than its buckets hold and gain could pass its budget within the day."""
    losses = [fault for fault in history.of["fault"] if fault["name"] in LOSE_BUDGET]
    losses += [*unsaved_budgets(history), *history.of["budget-damage"]]
    # The time for which a daemon was stopped is judged by the wall clock.
    losses += [start for start in history.of["ready"] if history.wrong_clocks((start["node"],), start["t1"])]
    for node, bills in group(history.of["bill"], "node").items():
        own, first = [loss for loss in losses if loss["node"] == node], bills[0]
        for bill in bills:
            if any(first["t0"] < loss["t1"] and loss["t0"] < bill["t1"] for loss in own):
                first = bill
            share = HELD_SHARE + UNASKED_SHARE + REFILL_SHARE * (bill["t1"] - first["t0"]) / DAY_S
            if bill["bytes"] - first["bytes"] > share * bill["budget"]:
                yield "more was billed than the budget allows", (first, bill)


def fountain_is_heard(history: History) -> Faults:
    """Otherwise the other claims say nothing about the fountain."""
    heard = {one["node"] for one in history.of["fountain"] if one["bytes"] > FOUNTAIN_BYTES}
    listeners = {node for remote in history.of["remote"] for node in remote["listeners"]}
    return (("a listener kept no symbols of a fountain", node) for node in sorted(listeners - heard))


REMOTE_CLAIMS: list[Claim] = [pushes_resume, mirrors_stay_whole, budgets_cap_bills, fountain_is_heard]
