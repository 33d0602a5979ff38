"""The claims of docs/checking.md. Each is a function of the record alone, and yields what contradicts it."""

from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import accumulate, pairwise
from typing import Any

from .air import BUDGET_BYTES, STAMP_BITS
from .office import IN_DOUBT, OVERTAKEN
from .record import ISSUER, Event, group

# Signed times are in centiseconds.
TICK_S = 0.02
# A daemon's clock follows the wall clock only in steps of a second.
CLOCK_STEP_S = 1.0
# A write that a full disk refused is tried again within this time.
RETRY_S = 2.0
DAY_S = 86_400
# After these faults a budget's file is older than its spending, or gone.
LOSE_BUDGET = ("wipe", "wipe_all", "restore", "restore_without_floor")
# After these a device's disks no longer show what it had, or an issuer's what it signed.
FORGET = ("wipe_all", "restore_without_floor", "rebuild", "restore_with_floor")
# After these a device may not remember how its clock has moved.
LOSE_CLOCK = (*LOSE_BUDGET, "corrupt", "corrupt_running", "full_disk")

Faults = Iterator[tuple[str, Any]]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.of = group(sorted(events, key=lambda event: event["t1"]), "kind")
        self.acked = [publish for publish in self.of["publish"] if publish["code"] == 0]
        self.submitted = {(publish["cls"], publish["sha"]): publish for publish in self.of["publish"]}
        self.releases = {(release["cls"], release["version"]): release for release in self.of["signed"]}
        self.bundles = group(self.of["signed"], "cls", "sha")
        self.damage = group(self.of["damage"], "node")
        self.reads = [read for read in self.of["read"] if read["sha"]] + list(self.hook_files())
        self.statuses = [read for read in self.reads if "state" in read]

    def hook_files(self) -> Iterator[Event]:
        """What hooks found in their files, unless they had outlived their daemons."""
        ends = {(stop["node"], stop["life"]): stop["t0"] for stop in self.of["stopped"]}
        for run in self.of["read"]:
            if run.get("file") and run["t1"] < ends[run["node"], run["life"]]:
                yield run | {"via": "active", "sha": run["file"], "version": None, "told": run["version"]}

    def versions(self, read: Event) -> list[int]:
        """Those that it may be of. A rotation gives the same bytes a second version."""
        if read.get("version"):
            return [read["version"]]
        return [release["version"] for release in self.bundles[read["cls"], read["sha"]]]

    def wrong_clocks(self, nodes: tuple[str, ...], by: float) -> list[Event]:
        return [one for one in self.of["clock"] if one["node"] in nodes and one["error_s"] and one["t0"] < by]

    def suffered(self, node: str, names: tuple[str, ...], since: float, by: float) -> bool:
        faults = (fault for fault in self.of["fault"] if fault["node"] == node and fault["name"] in names)
        return any(since < fault["t1"] and fault["t0"] < by for fault in faults)

    def is_unguided(self, first: Event, second: Event) -> bool:
        """Whether a device forgot everything between two reads, and a clock could make a replay look fresh."""
        node, by = second["node"], second["t1"]
        leads_s = [-one["error_s"] for one in self.wrong_clocks((node,), by)]
        # No run lasts until a date that is a day ahead.
        leads_s += [one["error_s"] for one in self.wrong_clocks((ISSUER,), by) if one["error_s"] < DAY_S]
        return self.suffered(node, FORGET, first["t0"], by) and any(lead_s > 0 for lead_s in leads_s)

    def signed_blind(self, first: Event, later: Event) -> bool:
        """Whether the issuer forgot everything between two publications, of which the first was ahead of its clock."""
        is_ahead = first["version"] % 2**40 / 100 > later["t0"] or self.wrong_clocks((ISSUER,), later["t1"])
        return bool(is_ahead) and self.suffered(ISSUER, FORGET, first["t0"], later["t1"])

    def tampering(self, read: Event) -> Event | None:
        """The checker's own change to a file, if that is what was read from it."""
        damage = self.damage[read["node"]] if read["via"] == "active" else []
        return next((one for one in damage if one["sha"] == read["sha"]), None)

    def final(self, via: str) -> Iterator[tuple[Event, Event]]:
        """For every class of every device, the last read at the end, and the highest version that was signed."""
        end, signed = self.of["end"][0]["t1"], group(self.of["signed"] + self.acked, "cls")
        reads = group((r for r in self.of["read"] if r["via"] == via and (via == "hook" or r["t0"] > end)), "node", "cls")
        for device in self.of["device"]:
            for cls in device["classes"]:
                last = reads[device["node"], cls] or [{"node": device["node"], "cls": cls, "via": via, "sha": None}]
                yield last[-1], max(signed[cls], key=lambda release: release["version"])


def only_signed_bytes(history: History) -> Faults:
    for release in history.of["signed"]:
        if (release["cls"], release["sha"]) not in history.submitted:
            yield "the issuer signed what nobody submitted", release
    takes = {device["node"]: device["classes"] for device in history.of["device"]}
    for read in history.reads:
        if not history.bundles[read["cls"], read["sha"]] and not history.tampering(read):
            yield "these bytes were never signed for this class", read
        if read.get("etag", read["sha"]) != read["sha"]:
            yield "the ETag is not the hash of the body", read
        if read["cls"] not in takes[read["node"]]:
            yield "the device does not take this class", read


def never_backward(history: History) -> Faults:
    def higher(a: Event, b: Event) -> Event:
        return a if min(history.versions(a)) >= min(history.versions(b)) else b

    # The daemon learns of an activation just after the file is in place, so its API may trail the file but not itself.
    for reads in group((read for read in history.reads if history.versions(read)), "node", "cls").values():
        reads.sort(key=lambda read: read["t1"])
        for vias in [("active", "status"), ("api-status",), ("api-bundle",)]:
            earlier = reads if "active" in vias else [read for read in reads if read["via"] in vias]
            ends = [read["t1"] for read in earlier]
            highest = list(accumulate(earlier, higher))
            for read in (read for read in reads if read["via"] in vias):
                count = bisect_left(ends, read["t0"])
                is_older = count and max(history.versions(read)) < min(history.versions(highest[count - 1]))
                if is_older and not history.is_unguided(highest[count - 1], read):
                    yield "an older version after a newer one", (highest[count - 1], read)


def urgent_stands(history: History) -> Faults:
    """By content, whatever the versions say. No two publications have the same bytes."""
    files = (read for read in history.reads if read["via"] == "active" and not history.tampering(read))
    for reads in group((read for read in files if "told" not in read), "node", "cls").values():
        held: tuple[Event, Event] | None = None
        for read in reads:
            if not (publish := history.submitted.get((read["cls"], read["sha"]))):
                continue
            if held and held[0]["t1"] < read["t0"] and publish.get("begun_by", publish["t1"]) < held[1]["t0"]:
                signed = publish | {"version": min(history.versions(read), default=0)}
                if not history.is_unguided(held[0], read) and not history.signed_blind(signed, held[1]):
                    yield "an earlier publication replaced an urgent one", (held[1], read)
            elif publish["code"] == 0 and "--urgent" in publish["flags"]:
                held = read, publish


def atomic_and_durable(history: History) -> Faults:
    """A torn file is unsigned, and a lost activation goes backward. This is the third way to fail: no file at all."""
    for (node, cls), reads in group((r for r in history.of["read"] if r["via"] == "active"), "node", "cls").items():
        whole = [read for read in reads if history.bundles[cls, read["sha"]]]
        damage = [one for one in history.damage[node] if one["cls"] in (cls, None)]
        for gap in (read for read in reads if not read["sha"]):
            last = max((read["t0"] for read in whole if read["t1"] < gap["t0"]), default=None)
            if last and not any(one["t1"] > last and one["t0"] < gap["t1"] for one in damage):
                yield "a bundle that had been read is gone", gap


def damage_is_withdrawn(history: History) -> Faults:
    readies, statuses = group(history.of["ready"], "node"), group(history.statuses, "node", "cls", "via")
    for read in history.reads:
        if damage := history.tampering(read):
            # What began after the damage and ended before the damaged file was read has seen that very file.
            for witness in readies[read["node"]] + statuses[read["node"], read["cls"], "status"]:
                if damage["t1"] < witness["t0"] and witness["t1"] < read["t0"]:
                    yield "a damaged bundle was vouched for", (witness, read)


def honest_version(history: History) -> Faults:
    for read in history.reads:
        if read.get("version") and history.releases.get((read["cls"], read["version"]), {}).get("sha") != read["sha"]:
            yield "no release has this version and hash", read
    known = set(history.releases) | {(publish["cls"], publish["version"]) for publish in history.acked}
    unanswered = {publish["cls"] for publish in history.of["publish"] if publish["code"]}
    for read in history.statuses:
        if (read["state"] == "current") != (read["newest"] == read["version"]):
            yield "the state disagrees with the newest version known", read
        if (read["cls"], read["newest"]) not in known and read["cls"] not in unanswered:
            yield "the newest version known was never signed", read


def honest_age(history: History) -> Faults:
    acked = group(history.acked, "cls")
    for signed in history.of["signed"]:
        if publish := history.submitted.get((signed["cls"], signed["sha"])):
            errors_s = [0, *(one["error_s"] for one in history.wrong_clocks((ISSUER,), publish["t1"]))]
            if not any(publish["t0"] - TICK_S <= signed["issued"] - error_s <= publish["t1"] for error_s in errors_s):
                yield "the signed issue time is not when it was published", signed
    for read in history.statuses:
        own, issuers = (history.wrong_clocks((node,), read["t1"]) for node in (read["node"], ISSUER))
        # An issuer whose clock is slow tells devices nothing that theirs do not.
        issuers = [one for one in issuers if one["error_s"] > 0]
        release, is_exact = history.releases.get((read["cls"], read["version"])), not own and not issuers
        if is_exact and (read["age_s"] is None or read["confirmed_age_s"] is None):
            yield "no age, although the clock is right", read
        if not release or (own and history.suffered(read["node"], LOSE_CLOCK, own[0]["t0"], read["t1"])):
            continue
        if read["age_s"] is not None:
            now = release["issued"] + read["age_s"]
            if now < read["t0"] - (TICK_S if is_exact else CLOCK_STEP_S) or (is_exact and now > read["t1"] + CLOCK_STEP_S):
                yield "the age is not the time since issue", read
        # A heartbeat that is dated ahead looks later than it is, once that date has passed.
        if read["confirmed_age_s"] is not None:
            lead_s = max([0, *(one["error_s"] for one in issuers)]) + (TICK_S if is_exact else CLOCK_STEP_S)
            confirmed = read["t0"] - read["confirmed_age_s"] - lead_s
            for later in acked[read["cls"]]:
                if later["version"] > read["version"] and later["t1"] < confirmed:
                    yield "confirmed as the newest after it was superseded", (later, read)


def converges(history: History) -> Faults:
    for via in ("active", "status", "api-bundle"):
        for read, newest in history.final(via):
            is_newest = read["sha"] == newest["sha"] and read.get("version", newest["version"]) == newest["version"]
            if not is_newest or read.get("state", "current") != "current":
                yield "not the newest version at the end", (newest, read)
    # The end comes later than the limit, by as long as the later stages take.
    yield from (("not within ten minutes", settled) for settled in history.of["settled"] if settled["late"])


def hooks_run(history: History) -> Faults:
    for run, newest in history.final("hook"):
        if run.get("version") != newest["version"]:
            yield "the last hook was not for the newest version", (newest, run)
    for runs in group((read for read in history.reads if read["via"] == "hook"), "node", "cls", "life").values():
        for first, second in pairwise(runs):
            if second["version"] < first["version"] or second["t0"] < first["t1"]:
                yield "hooks ran out of order", (first, second)
    for read in history.reads:
        if "told" in read and max(history.versions(read), default=read["told"]) < read["told"]:
            yield "the hook ran before its bundle was in place", read


def storage_is_capped(history: History) -> Faults:
    caps = {device["node"]: device["cap_bytes"] for device in history.of["device"]}
    return (("over the cap", stored) for stored in history.of["stored"] if stored["bytes"] > caps[stored["node"]])


def unsaved_budgets(history: History) -> Iterator[Event]:
    """The times in which a full disk may keep a budget from being saved."""
    return (full | {"t1": full["t1"] + RETRY_S} for full in history.of["data-full"] if not full["has_budget"])


def budgets_never_refill(history: History) -> Faults:
    """Bytes come back with time alone, at less than the whole budget a day."""
    losses = [fault for fault in history.of["fault"] if fault["name"] in LOSE_BUDGET]
    losses += unsaved_budgets(history)
    for node, reads in group(history.of["budget"], "node").items():
        flips = [flip for flip in history.of["budget-damage"] if flip["node"] == node]
        excuses = [loss for loss in losses if loss["node"] == node]
        ends = [read["t1"] for read in reads]
        # The time for which a daemon was stopped is judged by the wall clock.
        for second in (read for read in reads if ends[0] < read["t0"] and not history.wrong_clocks((node,), read["t1"])):
            first = reads[bisect_left(ends, second["t0"]) - 1]
            refill_bytes = BUDGET_BYTES * (second["t1"] - first["t0"] + CLOCK_STEP_S) / DAY_S
            if first["left_bytes"] + refill_bytes < second["left_bytes"]:
                between = [one for one in excuses + flips if first["t0"] < one["t1"] and one["t0"] < second["t1"]]
                # One changed byte leaves the other copy.
                if len(between) < 2 and not any(one in excuses for one in between):
                    yield "more is left than before", (first, second)


def junk_costs_hashes(history: History) -> Faults:
    junk = history.of["junk"][0]
    # A genuine head is checked again if its pieces were lost, and junk has the luck of any nonce.
    most = 2 * history.of["statements"][0]["count"] + junk["stamped"] + (junk["frames"] >> STAMP_BITS) + 10
    return ((f"over {most} checks", seen) for seen in history.of["counters"] if seen["signature_checks"] > most)


def nothing_crashes(history: History) -> Faults:
    return ((trouble["node"], trouble["what"]) for trouble in history.of["trouble"])


def no_version_signed_twice(history: History) -> Faults:
    logged = [{"cls": c, "version": v, "sha": sha} for log in history.of["log"] for c, v, sha in log["entries"]]
    for same in group(history.of["signed"] + history.acked + logged, "cls", "version").values():
        if len({one["sha"] for one in same}) > 1 or len({one["body"] for one in same if "body" in one}) > 1:
            yield "two releases have one version", same[:3]
    for publishes in group(history.acked, "cls").values():
        for later in publishes:
            higher = (one for one in publishes if one["t1"] < later["t0"] and one["version"] >= later["version"])
            if any(not history.signed_blind(first, later) for first in higher):
                yield "a later publication has a lower version", later


def publications_stand(history: History) -> Faults:
    faults = [fault for fault in history.of["fault"] if fault["node"] == ISSUER]
    for publish in history.of["publish"]:
        during = {fault["name"] for fault in faults if fault["t0"] < publish["t1"] and publish["t0"] < fault["t1"]}
        rivals = (other for other in history.of["publish"] if other["cls"] == publish["cls"] and other is not publish)
        overlaps = any(other["t0"] < publish["t1"] and publish["t0"] < other["t1"] for other in rivals)
        is_told_why = (overlaps and OVERTAKEN in publish["error"]) or ("begun_by" in publish and IN_DOUBT in publish["error"])
        if publish["code"] == 1 and not is_told_why and not during & {"full_disk", "power_cut"}:
            yield "refused with a sound disk", publish
        if publish["code"] == 0 and publish["replied_sha"] != publish["sha"]:
            yield "the reply has another hash", publish
    for log in history.of["log"]:
        since = max((one["t1"] for one in history.damage[ISSUER] if one["t0"] < log["t1"]), default=0)
        entries = {tuple(entry) for entry in log["entries"]}
        for publish in history.acked:
            is_due = since < publish["t0"] and publish["t1"] < log["t0"]
            if is_due and (publish["cls"], publish["version"], publish["sha"]) not in entries:
                yield "acknowledged, but not in the log", publish


def issuer_ignores_fleet(history: History) -> Faults:
    growth = history.of["growth"][0]
    if changed := set(growth["before"].items()) ^ set(growth["after"].items()):
        yield "the issuer's files changed when devices joined", sorted(changed)
    if growth["sent_bytes"] > growth["fetched_bytes"] / 10:
        yield "the issuer sent more when devices joined", growth["sent_bytes"]


Claim = Callable[[History], Faults]
CLAIMS: list[Claim] = [
    only_signed_bytes,
    never_backward,
    urgent_stands,
    atomic_and_durable,
    damage_is_withdrawn,
    honest_version,
    honest_age,
    converges,
    hooks_run,
    storage_is_capped,
    budgets_never_refill,
    junk_costs_hashes,
    nothing_crashes,
    no_version_signed_twice,
    publications_stand,
    issuer_ignores_fleet,
]
