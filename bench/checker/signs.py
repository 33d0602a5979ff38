"""Which revocations a device surely knew of, by the signs that it had verified a release.

A heartbeat does not say which versions are urgent, so a version that only a heartbeat has named is no such sign.
"""

from collections import defaultdict
from collections.abc import Iterator

from .record import AIR, CACHE, Event, group

# A write that a full disk refused is tried again within this time.
RETRY_S = 2.0


class Signs:
    def __init__(self, of: defaultdict[str, list[Event]]) -> None:
        self.signed, self.stops = group(of["signed"], "cls"), group(of["stopped"], "node")
        full = [one | {"t1": one["t1"] + RETRY_S} for one in of["fault"] if one["name"] == "full_disk"]
        self.losses = group(of["power-cut"] + of["data-changed"] + of["upgraded"] + full, "node")
        self.decisions = {(one["cls"], one["version"]): one["decision"] for one in of["signed"]}
        genuine = {one["statement"]: one for one in of["signed"]}
        signs = [read | {"urgent": read["missing_urgent"]} for read in of["read"] if read.get("missing_urgent")]
        for held in of["held"]:
            if release := genuine.get(held["statement"]):
                # A frame may wait in the air's socket while its sender is restarted.
                since = release["t0"] if held["via"] == AIR else held["t0"]
                signs.append(held | {"cls": release["cls"], "urgent": release["urgent"], "t0": since})
        self.signs = group(signs, "node", "cls")

    def of_lacked_revocations(self, read: Event) -> Iterator[Event]:
        """Those that still stand at a read of status. A release that only repeats an earlier decision ends none."""
        decision = self.decisions.get((read["cls"], read["version"]), read["version"])
        for sign in (sign for sign in self.signs[read["node"], read["cls"]] if sign["urgent"] > decision):
            is_own = (sign["t0"], sign["t1"]) == (read["t0"], read["t1"])
            if is_own or (sign["t1"] < read["t0"] and not self.may_be_lost(sign, read) and not self.is_passed(sign["urgent"], read)):
                yield sign

    def may_be_lost(self, sign: Event, read: Event) -> bool:
        """A running daemon may forget nothing. The disk must have what was stored, and all that a clean stop found."""

        def between(events: list[Event]) -> list[Event]:
            return [one for one in events if sign["t0"] < one["t1"] and one["t0"] < read["t1"]]

        stops = between(self.stops[read["node"]])
        if not stops and read["daemon"] == "running":
            return False
        # A frame is not dated, so any of the stops may have been the first after it.
        firsts = stops if sign["via"] == AIR else stops[:1]
        is_flushed = bool(stops) and sign["t1"] < firsts[-1]["t1"] and all(stop["is_clean"] for stop in firsts)
        return bool(between(self.losses[read["node"]])) or not (sign["via"] == CACHE or is_flushed)

    def is_passed(self, urgent: int, read: Event) -> bool:
        """Whether it may only sign again a conflict's winner, which the device has already gone past."""
        return any(one["urgent"] == urgent and one["restates"] < min(one["version"], read["version"]) for one in self.signed[read["cls"]])
