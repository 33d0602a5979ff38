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
        genuine = {one["statement"]: one for one in of["signed"]}
        signs = [read | {"urgent": read["missing_urgent"]} for read in of["read"] if read.get("missing_urgent")]
        for held in of["held"]:
            if release := genuine.get(held["statement"]):
                # A frame may wait in the air's socket while its sender is restarted.
                since = release["t0"] if held["via"] == AIR else held["t0"]
                signs.append(held | {"cls": release["cls"], "urgent": release["urgent"], "t0": since})
        self.signs = group(signs, "node", "cls")

    def of_lacked_revocations(self, read: Event) -> Iterator[Event]:
        """Those that still stand at a read of status, for urgent versions above the active one."""
        for sign in self.signs[read["node"], read["cls"]]:
            is_known = sign["t1"] < read["t0"] or (sign["t0"], sign["t1"]) == (read["t0"], read["t1"])
            if is_known and sign["urgent"] > read["version"] and not (self.may_be_lost(sign, read) or self.is_void(sign, read)):
                yield sign

    def may_be_lost(self, sign: Event, read: Event) -> bool:
        """A running daemon may forget nothing. The disk must have what was stored, and all that a clean stop found."""

        def between(events: list[Event]) -> list[Event]:
            return [one for one in events if sign["t0"] < one["t1"] and one["t0"] < read["t1"]]

        stops = between(self.stops[read["node"]])
        if sign["t1"] == read["t1"] or (not stops and read["daemon"] == "running"):
            return False
        # A frame is not dated, so any of the stops may have been the first after it.
        firsts = stops if sign["via"] == AIR else stops[:1]
        is_flushed = bool(stops) and sign["t1"] < stops[-1]["t1"] and all(stop["is_clean"] for stop in firsts)
        return bool(between(self.losses[read["node"]])) or not (sign["via"] == CACHE or is_flushed)

    def is_void(self, sign: Event, read: Event) -> bool:
        """Whether later keys have signed a release that leaves the revocation out, so that it can never become active."""
        later = (one for one in self.signed[read["cls"]] if sign["urgent"] >> 40 < one["version"] >> 40)
        return any(one["urgent"] < sign["urgent"] and one["version"] <= read["newest"] for one in later)
