"""The claims of docs/testing.md. Each is a function of the record alone, and yields what contradicts it."""

import math
import re
from bisect import bisect_left
from collections.abc import Callable, Iterator
from itertools import accumulate, combinations, pairwise
from typing import Any

from .air import BUDGET_BYTES, STAMP_BITS
from .clock import DAY_S
from .doubts import Doubts
from .knowledge import FOLLOW_S, Knowledge, is_urgent
from .office import (
    IN_DOUBT,
    MAY_LACK,
    MAY_UNDO,
    MISSED_EPOCH,
    NO_BUCKET,
    NO_KEY,
    NO_STORE,
    OTHER_SIGNER,
    OVERTAKEN,
    RESTORED,
    SET_BACK,
    SILENT,
    UNDECIDED,
    UNREVIEWED,
)
from .orders import EVERYONE, ROLLBACK, Orders, includes, is_misfit
from .record import AIR, BUCKET, ISSUER, STANDBY, WITNESS, Event, group
from .signs import RETRY_S, Signs

# Signed times are in centiseconds.
TICK_S = 0.02
# A daemon's clock follows the wall clock only in steps of a second.
CLOCK_STEP_S = 1.0
# On a busy machine, the tap may hear a frame this long after it was sent.
TAP_LAG_S = 2.0
# How long a publication without the bucket waits for a neighbour to take it.
NEIGHBOUR_S = 30
# A daemon gives up on a request to the bucket, and so answers again, within this time.
RECONNECT_S = 15
# Clocks that differ by more than this disagree.
SKEW_S = 60
ISSUERS = (ISSUER, STANDBY)
RESTORES = ("restore", "restore_without_floor", "restore_with_floor")
# After these faults a budget's file is older than its spending, or gone.
LOSE_BUDGET = ("wipe", "wipe_all", *RESTORES)
# After these a device's disks no longer show what it had.
FORGET = ("wipe_all", "restore_without_floor", "restore_with_floor")
LOSE_FLOOR = (*FORGET, "lose_floor")
# During these a running daemon may not answer a roll call.
SILENCERS = ("pause", "full_disk")
# After these a device may not remember how its clock has moved.
LOSE_CLOCK = (*FORGET, "full_disk")

Faults = Iterator[tuple[str, Any]]


class History:
    def __init__(self, events: list[Event]) -> None:
        self.of = group(sorted(events, key=lambda event: event["t1"]), "kind")
        self.acked = [publish for publish in self.of["publish"] if publish["code"] == 0]
        self.submitted = {(publish["cls"], publish.get("offers", publish["sha"])): publish for publish in self.of["publish"]}
        self.releases = {(one["cls"], one["version"], one["sha"]): one for one in self.of["signed"]}
        self.knowledge = Knowledge(self.of)
        self.orders = Orders(self.of, self.knowledge)
        self.doubts = Doubts(self.of, self.knowledge.has_bucket)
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

    def may_take_replay(self, first: Event, second: Event) -> bool:
        """Whether a device forgot everything between two reads, and an old statement could look fresh after that.

        Its own clock must have been slow then, or an issuer's must have dated statements into that time.
        """
        node, by = second["node"], second["t1"]
        wipes = [
            one["t0"] for one in self.of["fault"] if one["node"] == node and one["name"] in FORGET and first["t0"] < one["t1"]
        ]
        if (since := min(wipes, default=by)) >= by:
            return False
        fast = (one for one in self.knowledge.clock_errors(ISSUERS) if one["error_s"] > 0)
        is_dated_then = any(one["t0"] + one["error_s"] < by + CLOCK_STEP_S and since < one["t1"] + one["error_s"] for one in fast)
        return is_dated_then or min(self.knowledge.errors_during(node, since, by)) < 0

    def had_two_fast_clocks(self, node: str, by: float) -> bool:
        """Whether a device may have the open bug that needs the operator. A wipe of both disks ends it, unless a backup follows."""
        wipes = (one for one in self.of["fault"] if (one["node"], one["name"]) == (node, "wipe_all") and one["t1"] < by)
        since = max((one["t0"] for one in wipes if not self.suffered(node, RESTORES, one["t1"], by)), default=0)
        own = (one for one in self.knowledge.clock_errors((node,)) if one["error_s"] > DAY_S and since < one["t1"])
        fast_at = max(since, min((one["t0"] for one in own), default=math.inf))
        # A replay of its dates does as well, for as long as they are over a minute ahead.
        issuers = (one for one in self.knowledge.clock_errors(ISSUERS) if one["error_s"] > SKEW_S and one["t0"] < by)
        is_refuted = any(since + SKEW_S < one["t1"] + one["error_s"] for one in issuers)
        return is_refuted and self.suffered(node, LOSE_FLOOR, fast_at, by)

    def published_as(self, shown: Event) -> Iterator[Event]:
        """The publications whose bundles were signed with the version that an issuer's status shows."""
        if order := self.orders.by_version.get((shown["cls"], shown["version"])):
            return iter([order])
        logged = ((cls, version, sha) for log in self.of["log"] for cls, version, sha in log["entries"])
        shas = {sha for cls, version, sha in [*self.releases, *logged] if (cls, version) == (shown["cls"], shown["version"])}
        return (publish for sha in shas if (publish := self.submitted.get((shown["cls"], sha))))

    def tampering(self, read: Event) -> Event | None:
        """The checker's own change to a file, if that is what was read from it."""
        damage = self.damage[read["node"]] if read["via"] == "active" else []
        return next((one for one in damage if one["sha"] == read["sha"]), None)

    def final(self, via: str) -> Iterator[tuple[Event, Event]]:
        """For every class of every device, the last read at the end, and what the issuer then calls the newest."""
        end, verdicts = (self.of["end"][0]["t1"], {shown["cls"]: shown for shown in self.of["verdict"]})
        newest = {cls: shown | {"shas": [one["sha"] for one in self.published_as(shown)]} for cls, shown in verdicts.items()}
        reads = group((r for r in self.of["read"] if r["via"] == via and (via == "hook" or r["t0"] > end)), "node", "cls")
        for device in self.of["device"]:
            for cls in device["classes"]:
                last = reads[device["node"], cls] or [{"node": device["node"], "cls": cls, "via": via, "sha": None}]
                yield last[-1], self.orders.due_at_end(device["node"], newest[cls])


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

    def is_below(read: Event, other: Event) -> bool:
        """A revocation that a rotation signs again has a higher version than its successors had, and a lower decision."""
        own, others = ([one["decision"] for one in history.bundles[it["cls"], it["sha"]]] for it in (read, other))
        is_earlier = max(own, default=math.inf) < min(others, default=0)
        return is_earlier or max(history.versions(read)) < min(history.versions(other))

    def has_drawn_out(first: Event, second: Event) -> bool:
        """Whether a device that was in a stage by its draw alone has lost both disks, and now runs that stage's general release."""
        stages = (history.orders.staged.get((second["cls"], version)) for version in history.versions(second))
        left = (staged["terms"] for staged in stages if staged and staged["version"] in history.versions(first))
        is_by_draw = any(not includes(terms, EVERYONE, history.orders.groups[second["node"]]) for terms in left)
        return is_by_draw and history.suffered(second["node"], FORGET, first["t0"], second["t1"])

    # The daemon learns of an activation just after the file is in place, so its API may trail the file but not itself.
    for reads in group((read for read in history.reads if history.versions(read)), "node", "cls").values():
        reads.sort(key=lambda read: read["t1"])
        for vias in [("active", "status"), ("api-status",), ("api-bundle",)]:
            earlier = reads if "active" in vias else [read for read in reads if read["via"] in vias]
            ends = [read["t1"] for read in earlier]
            highest = list(accumulate(earlier, higher))
            for read in (read for read in reads if read["via"] in vias):
                count = bisect_left(ends, read["t0"])
                is_older = count and is_below(read, highest[count - 1])
                if is_older and not any(excuse(highest[count - 1], read) for excuse in (history.may_take_replay, has_drawn_out)):
                    yield ("an older version after a newer one", (highest[count - 1], read))


def urgent_stands(history: History) -> Faults:
    """By content, whatever the versions say. No two publications have the same bytes."""
    knowledge = history.knowledge

    def is_defenceless(held: Event, read: Event) -> bool:
        """Only a device that remembers can refuse a conflict's loser, and none keeps a release of a revoked key."""
        held_in, read_in = (min(history.versions(one), default=0) >> 40 for one in (held, read))
        is_overruled = any(held_in < revoked["epoch"] <= read_in for revoked in history.of["keys-revoked"])
        has_forgotten = history.suffered(read["node"], FORGET, held["t0"], read["t1"])
        return is_overruled or has_forgotten

    def is_unknown_to_all(urgent: Event, held: Event, read: Event) -> bool:
        """The device has lost all its records, and a machine that vouches to it may never have heard of the release."""
        merges = (one for one in history.of["merged"] if one["cls"] == urgent["cls"])
        return (
            "--without-store" in urgent["flags"]
            and history.suffered(read["node"], FORGET, held["t0"], read["t1"])
            and any(read["t1"] < one["t0"] for one in merges)
        )

    files = (read for read in history.reads if read["via"] == "active" and not history.tampering(read))
    for reads in group((read for read in files if "told" not in read), "node", "cls").values():
        held: tuple[Event, Event] | None = None
        for read in reads:
            if not (publish := history.submitted.get((read["cls"], read["sha"]))):
                continue
            if held and held[0]["t1"] < read["t0"] and not knowledge.may_replace(publish, held[1]):
                is_conflict = not knowledge.are_in_order(publish, held[1])
                if not (
                    history.may_take_replay(held[0], read)
                    or (is_conflict and is_defenceless(held[0], read))
                    or is_unknown_to_all(held[1], held[0], read)
                ):
                    yield ("an urgent bundle gave way to one that did not know of it", (held[1], publish, read))
            elif publish["code"] == 0 and is_urgent(publish):
                held = read, publish


def merges_keep_urgent(history: History) -> Faults:
    """What the issuer gives a class, once its machines have had the time to hear each other and the fleet."""
    knowledge, acked = history.knowledge, group(history.acked, "cls")
    for shown in history.of["merged"] + history.of["verdict"]:
        for publish in (one for one in acked[shown["cls"]] if one["t1"] < shown["t0"]):
            for winner in history.published_as(shown) if knowledge.keepers(publish, shown["t1"]) else []:
                if is_urgent(publish) and not knowledge.may_replace(winner, publish):
                    yield ("an urgent bundle lost to one that did not know of it", (publish, winner, shown))
                if winner["t1"] < publish["t0"] and knowledge.are_in_order(winner, publish):
                    yield ("a bundle lost to one that it had replaced", (publish, winner, shown))


def conflicts_are_loud(history: History) -> Faults:
    def is_late_news(shown: Event) -> bool:
        """Devices report a revocation that the issuer has forgotten only once the operator's release has displaced it."""
        before = (one for one in history.of["unprepared"] if one["cls"] == shown["cls"])
        known = {version for one in before for version in (one["version"], *one["losers"])}
        urgent = (one for one in history.of["signed"] if one["cls"] == shown["cls"] and one["urgent"])
        lost = {one["version"] for one in urgent if history.doubts.has_had_mishap(shown, since=one["t0"] - TAP_LAG_S)}
        are_new = bool(shown["losers"]) and set(shown["losers"]) <= lost - known
        has_won = any((one["cls"], one["version"]) == (shown["cls"], shown["version"]) for one in history.acked)
        return are_new and has_won and shown["is_otherwise_sound"]

    knowledge, acked = history.knowledge, group(history.acked, "cls")
    for shown in (shown for shown in history.of["merged"] if not (shown["code"] and shown["is_doubted"])):
        earlier = [publish for publish in acked[shown["cls"]] if publish["t1"] < shown["t0"]]
        for pair in combinations(earlier[-2:], 2):
            # One that every issuer has forgotten survives if it reached the device that suffers no fault.
            witnessed = {read["sha"] for read in history.statuses if read["node"] == WITNESS}
            survive = all(knowledge.keepers(one, shown["t1"]) or one["sha"] in witnessed for one in pair)
            if survive and knowledge.are_concurrent(*pair):
                yield "status does not fail on a conflict", (*pair, shown)
    for shown in history.of["verdict"]:
        if shown["code"] or shown["is_doubted"]:
            yield "status fails after the operator has done what it asks", shown
    for shown in (shown for shown in history.of["prepared"] if shown["is_doubted"] and not is_late_news(shown)):
        yield "a class is still in doubt after the operator has published it", shown
    for same in group(history.of["republished"], "cls").values():
        if len(same) > len(history.of["device"]):
            yield "publishing again does not settle the class", same[-1]


def atomic_and_durable(history: History) -> Faults:
    """A torn file is unsigned, and a lost activation goes backward. This is the third way to fail: no file at all."""
    for (node, cls), reads in group((r for r in history.of["read"] if r["via"] == "active"), "node", "cls").items():
        whole = [read for read in reads if history.bundles[cls, read["sha"]]]
        damage = [one for one in history.damage[node] if one["cls"] in (cls, None)]
        # Only a start withdraws the bundles of a makeshift floor, the last time just after `init`.
        spans = [one for one in history.of["makeshift"] if one["node"] == node]
        starts = (one for one in history.of["ready"] if one["node"] == node)
        damage += [one for one in starts if any(span["t0"] < one["t0"] < span["t1"] for span in spans)]
        for gap in (read for read in reads if not read["sha"]):
            last = max((read["t0"] for read in whole if read["t1"] < gap["t0"]), default=None)
            if last and not any(one["t1"] > last and one["t0"] < gap["t1"] for one in damage):
                yield "a bundle that had been read is gone", gap


def damage_is_withdrawn(history: History) -> Faults:
    readies, statuses = (group(history.of["ready"], "node"), group(history.statuses, "node", "cls", "via"))
    for read in history.reads:
        if damage := history.tampering(read):
            # What began after the damage and ended before the damaged file was read has seen that very file.
            for witness in readies[read["node"]] + statuses[read["node"], read["cls"], "status"]:
                if damage["t1"] < witness["t0"] and witness["t1"] < read["t0"]:
                    yield "a damaged bundle was vouched for", (witness, read)


def is_rightly_disputed(history: History, read: Event) -> bool:
    """Whether the device has the newest version, and names an urgent publication that may have been made apart from that one."""
    if read["state"] != "disputed" or read["newest"] != read["version"] or not read.get("missing_urgent"):
        return False

    def may_be_apart(shown: Event, urgent: Event) -> bool:
        if urgent is shown or urgent in history.knowledge.forebears(shown):
            return False
        # A successor has the higher version, unless the older bundle was signed again, or new keys have had the last word.
        is_rekeyed = any(urgent["t0"] < one["t1"] and one["t0"] < read["t1"] for one in history.doubts.key_changes)
        return is_rekeyed or shown["version"] != read["version"] or shown not in history.knowledge.forebears(urgent)

    # A command that was killed, or met a fault, may have committed. A device may hear of it before it returns.
    named = history.published_as(read | {"version": read["missing_urgent"]})
    made = (one for one in named if is_urgent(one) and one["t0"] < read["t1"] and not is_refused(one))
    # Two machines that are apart can give two bundles one version, and only the one that the device runs counts.
    running = [one for one in history.published_as(read) if read["sha"] in (one["sha"], one.get("offers"))]
    return any(may_be_apart(shown, urgent) for urgent in made for shown in running)


def honest_version(history: History) -> Faults:
    for read in history.reads:
        if read.get("version") and (read["cls"], read["version"], read["sha"]) not in history.releases:
            yield "no release has this version and hash", read
    known = {(one["cls"], one["version"]) for one in history.of["signed"] + history.acked}
    unanswered = {publish["cls"] for publish in history.of["publish"] if publish["code"]}
    for read in history.statuses:
        if (read["state"] == "current" or is_rightly_disputed(history, read)) != (read["newest"] == read["version"]):
            yield "the state disagrees with the newest version known", read
        if (read["cls"], read["newest"]) not in known and read["cls"] not in unanswered:
            yield "the newest version known was never signed", read


def issue_spans(history: History, publish: Event) -> list[tuple[float, float]]:
    """The times by which a command may date its release."""
    errors_s = history.knowledge.errors_during(publish["node"], publish["t0"], publish["t1"])
    spans = [(publish["t0"] + error_s, publish["t1"] + error_s) for error_s in errors_s]
    if BUCKET in history.knowledge.places(publish):
        # The bucket's clock is right, and can be read to within a second and a round trip.
        latest = 2 * publish["t1"] - publish["t0"] + CLOCK_STEP_S
        spans = [(min(first, publish["t0"]), min(last, latest)) for first, last in spans]
    return spans


def honest_age(history: History) -> Faults:
    def is_known(publish: Event, by: float) -> bool:
        """A machine cannot know what the other has published without the bucket, or what the bucket has lost."""
        return not history.knowledge.has_bucket or BUCKET in history.knowledge.keepers(publish, by)

    def was_forgotten_before(publish: Event, read: Event) -> bool:
        """Whether the issuer lost every record of it, and then made the active bundle. A slow clock gives that a lower version."""
        if history.knowledge.has_bucket or not (active := history.submitted.get((read["cls"], read["sha"]))):
            return False
        data = {one["t0"] for one in history.of["data-changed"] if one["node"] == active["node"]}
        both = (one for one in history.of["floor-replaced"] if one["node"] == active["node"] and one["t0"] in data)
        return any(publish["t0"] < one["t1"] < active["t0"] for one in both)

    # The checker only sees that the spare of a clock is gone. That excuses a device only if a fault took it.
    lost_clocks = [one for one in history.of["clock-lost"] if history.suffered(one["node"], LOSE_FLOOR, 0, one["t1"])]
    acked = group(history.acked, "cls")
    # A rollout signs one bundle in several decisions, so `signed_as_ordered` checks those dates.
    for signed in (one for one in history.of["signed"] if one["cls"] not in history.orders.classes):
        publish = history.submitted.get((signed["cls"], signed["sha"]))
        if publish and not any(first - TICK_S <= signed["issued"] <= last for first, last in issue_spans(history, publish)):
            yield ("the signed issue time is not when it was published", (publish, signed))
    for read in history.statuses:
        own, issuers = (history.wrong_clocks(nodes, read["t1"]) for nodes in ((read["node"],), ISSUERS))
        # An issuer whose clock is slow tells devices nothing that theirs do not.
        issuers = [one for one in issuers if one["error_s"] > 0]
        release, is_exact = (history.releases.get((read["cls"], read["version"], read["sha"])), not own and not issuers)
        must_know = is_exact and not any(one["node"] == read["node"] and one["t0"] - FOLLOW_S < read["t1"] for one in lost_clocks)
        if must_know and (read["age_s"] is None or read["confirmed_age_s"] is None):
            yield "no age, although the clock is right", read
        if not release or (own and history.suffered(read["node"], LOSE_CLOCK, own[0]["t0"], read["t1"])):
            continue
        if read["age_s"] is not None:
            now = release["issued"] + read["age_s"]
            if now < read["t0"] - (TICK_S if is_exact else CLOCK_STEP_S) or (is_exact and now > read["t1"] + CLOCK_STEP_S):
                yield "the age is not the time since issue", read
        # A release that was signed without the bucket may follow a higher one. Its own date is judged above.
        flags = history.submitted.get((read["cls"], read["sha"]), {}).get("flags", ())
        is_own_date = read["confirmed_age_s"] == read["age_s"] and "--without-store" in flags
        # A heartbeat that is dated ahead looks later than it is, once that date has passed.
        if read["confirmed_age_s"] is not None and not is_own_date:
            lead_s = max([0, *(one["error_s"] for one in issuers)]) + (TICK_S if is_exact else CLOCK_STEP_S)
            confirmed = read["t0"] - read["confirmed_age_s"] - lead_s
            for later in acked[read["cls"]]:
                is_superseded = later["version"] > read["version"] and later["t1"] < confirmed and is_known(later, read["t1"])
                if is_superseded and not was_forgotten_before(later, read):
                    yield ("confirmed as the newest after it was superseded", (later, read))


def honest_max_age(history: History) -> Faults:
    signs, passes = Signs(history.of), [read for read in history.of["read"] if "max_age_s" in read]
    if not passes:
        yield "it never passed, so this claim says nothing", None
    for read in passes:
        if not read["sha"] or read["confirmed_age_s"] is None or read["confirmed_age_s"] > read["max_age_s"]:
            yield "it passed without a lately confirmed bundle", read
        elif sign := next(signs.of_lacked_revocations(read), None):
            yield "it passed although a revocation was known", (sign, read)


def converges(history: History) -> Faults:
    for via in ("active", "status", "api-bundle"):
        for read, newest in history.final(via):
            is_newest = read["sha"] in newest["shas"] and read.get("version", newest["version"]) == newest["version"]
            if not is_newest or read.get("state", "current") != "current":
                yield "not the newest version at the end", (newest, read)
    for same in group(history.of["verdict"], "cls").values():
        if len({shown["version"] for shown in same}) > 1:
            yield "the issuer's machines disagree at the end", same
    for adopted in history.of["adopted"]:
        if not history.had_two_fast_clocks(adopted["node"], adopted["t0"]):
            yield "a device waited until it was adopted", adopted
    # The end comes later than the limit, by as long as the later stages take.
    yield from (("not within ten minutes", settled) for settled in history.of["settled"] if settled["late"])


def hooks_run(history: History) -> Faults:
    for run, newest in history.final("hook"):
        # A rollout's step runs no hook on a device whose bundle stays.
        is_renumbered = run["cls"] in history.orders.classes and run["sha"] in newest["shas"]
        if run.get("version") != newest["version"] and not is_renumbered:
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

    def is_blind(first: Event | None, later: Event | None) -> bool:
        """Whether `later` may not have known of `first`, while its own epoch and clock had not passed that version."""
        if not first or not later or history.knowledge.are_in_order(first, later):
            return False
        clock = later["t0"] + min(history.knowledge.errors_during(later["node"], later["t0"], later["t1"]))
        if not first["version"] or not later["version"]:
            return True
        return bool((later["version"] >> 40, clock) <= (first["version"] >> 40, first["version"] % 2**40 / 100 + TICK_S))

    for same in group(history.of["signed"] + history.acked + logged, "cls", "version").values():
        pairs = combinations((history.submitted.get((same[0]["cls"], sha)) for sha in {one["sha"] for one in same}), 2)
        has_twins = any(not is_blind(one, other) and not is_blind(other, one) for one, other in pairs)
        bodies = group((one for one in same if "body" in one), "sha").values()
        if has_twins or any(len({one["body"] for one in alike}) > 1 for alike in bodies):
            yield "two releases have one version", same[:3]
    for publishes in group(history.acked, "cls").values():
        for later in publishes:
            higher = (one for one in publishes if one["t1"] < later["t0"] and one["version"] >= later["version"])
            if first := next((first for first in higher if not is_blind(first, later)), None):
                yield "a later publication has a lower version", (first, later)


def is_refused(publish: Event) -> bool:
    """Whether it surely committed nothing."""
    return is_misfit(publish) or any(words in publish["error"] for words in (OVERTAKEN, UNREVIEWED, MAY_LACK, IN_DOUBT, NO_KEY))


def is_unvouched_halt(publish: Event) -> bool:
    """Whether it is urgent, and the operator has not allowed it to undo a revocation that its machine has missed."""
    return publish.get("verb") == ROLLBACK and is_urgent(publish) and "--unheard" not in publish["flags"]


def publications_stand(history: History) -> Faults:
    faults = [fault for fault in history.of["fault"] if fault["node"] in ISSUERS]
    # A gate refuses new requests while the last ones pass, and only then is its machine cut off.
    outages = [cut | {"t0": cut["refusing"]} for cut in history.of["cut"] if cut["of"] == BUCKET] + [
        f for f in faults if f["name"] == "flaky_bucket"
    ]

    def met_outage(publish: Event) -> bool:
        own = (out for out in outages if out["kind"] == "fault" or out["node"] == publish["node"])
        return any(out["t0"] < publish["t1"] and publish["t0"] < out["t1"] for out in own)

    def may_be_silent(publish: Event) -> bool:
        """Whether the other machine's daemon was stopped, held up or without the bucket during the command, or just before it."""
        other = next(node for node in ISSUERS if node != publish["node"])
        held_up = [one for one in faults if one["node"] == other and one["name"] in SILENCERS]
        cut_off = [one for one in outages if one["kind"] == "fault" or one["node"] == other]
        starts = [one["t1"] for one in history.of["ready"] if one["node"] == other]
        stops = (one for one in history.of["stopped"] if one["node"] == other)
        down = [one | {"t1": min((at for at in starts if one["t0"] < at), default=math.inf)} for one in stops]
        return any(one["t0"] < publish["t1"] and publish["t0"] < one["t1"] + RECONNECT_S for one in held_up + cut_off + down)

    def is_undated(one: Event, publish: Event) -> bool:
        """Whether a fault may have kept `one` from dating its commit, or `publish` from reading the bucket's clock."""
        tries = [
            other
            for other in history.knowledge.publishes[publish["cls"]]
            if other["node"] == publish["node"] and one["t1"] < other["t0"] and other["t1"] < publish["t0"]
        ]
        if any(other["code"] == 0 for other in tries):
            return False
        # A refusal dates the commit, unless it meets a fault too.
        last = [one, *(other for other in tries if OVERTAKEN in other["error"])][-1]
        # The checker's power cuts lose what a real one would, but start no new boot.
        has_lost_date = history.suffered(last["node"], ("power_cut", "full_disk"), last["t0"], publish["t1"])
        return bool((last is one and one["code"]) or met_outage(last) or met_outage(publish) or has_lost_date)

    def is_unreviewed(urgent: Event, publish: Event) -> bool:
        """Whether `urgent` may have been only overheard, or be in a conflict: made apart from another, or by a revoked key."""
        knowledge = history.knowledge
        reviews = (one for one in knowledge.forebears(publish) if is_urgent(one) and urgent["t1"] < one["t0"])
        if not is_urgent(urgent) or any(knowledge.are_in_order(urgent, review) for review in reviews):
            return False
        settled = {one["sha"] for one in knowledge.forebears(urgent)}
        others = (
            one
            for one in knowledge.publishes[publish["cls"]]
            if one is not urgent and one["t0"] < publish["t1"] and one["sha"] not in settled and not is_refused(one)
        )
        is_revoked = any(history.suffered(node, ("revoke",), urgent["t0"], publish["t1"]) for node in ISSUERS)
        return is_revoked or not all(knowledge.are_in_order(urgent, one) for one in [publish, *others])

    def repeats(shown: Event) -> Iterator[Event]:
        """`revoke` signs each class again as urgent. If it signed this version, it is given as such a publication."""
        for revoked in (one for one in history.of["keys-revoked"] if one["epoch"] == shown["version"] >> 40):
            end = min((one["t1"] for one in faults if one["name"] == "revoke" and revoked["t1"] <= one["t1"]), default=revoked["t1"])
            for original in history.published_as(shown):
                if original["t0"] < revoked["t1"] and original["version"] != shown["version"]:
                    yield original | {"node": revoked["node"], "flags": ["--urgent"], "t0": end, "t1": end}

    def is_unsent_repeat(shown: Event) -> bool:
        """Whether `revoke` signed this version, and a release that includes it replaced it before it was sent."""
        is_revoked = any(one["epoch"] == shown["version"] >> 40 for one in history.of["keys-revoked"])
        heirs = (one for one in history.of["signed"] if (one["cls"], one["urgent"]) == (shown["cls"], shown["version"]))
        return is_revoked and any(heirs) and not any(history.published_as(shown))

    for publish in history.of["publish"]:
        during = [fault for fault in faults if fault["t0"] < publish["t1"] and publish["t0"] < fault["t1"]]
        rivals = (other for other in history.of["publish"] if other["cls"] == publish["cls"] and other is not publish)
        overlaps = any(other["t0"] < publish["t1"] and publish["t0"] < other["t1"] for other in rivals)
        # News of a publication that was made apart may arrive in the middle of the command.
        named = [publish | {"version": int(version)} for version in re.findall(r"(?:as|urgent) version (\d+)", publish["error"])]
        apart = [one for shown in named for one in history.published_as(shown)]
        apart += [
            one for shown in named for one in history.acked if (one["cls"], one["version"]) == (shown["cls"], shown["version"])
        ]
        if named and not apart and UNREVIEWED in publish["error"]:
            # A command that was killed after its commit tells nobody its version, and a rebuild may then lose its line.
            apart = [
                one
                for one in history.knowledge.publishes[publish["cls"]]
                if one["code"] < 0
                and is_urgent(one)
                and one["t0"] < publish["t1"]
                and not history.bundles[one["cls"], one["sha"]]
                and history.suffered(one["node"], ("rebuild",), one["t0"], publish["t1"])
            ]
        repeated = [one for shown in named for one in repeats(shown)]
        forgotten = [one for one in repeated if history.doubts.has_had_mishap(publish, since=one["t1"])]
        is_doubted = MAY_LACK in publish["error"] and not is_urgent(publish)
        is_halted = MAY_UNDO in publish["error"] and is_unvouched_halt(publish)
        causes = {
            OVERTAKEN: overlaps
            or any(not history.knowledge.are_in_order(one, publish) or is_undated(one, publish) for one in apart),
            UNREVIEWED: ((bool(repeated) or any(map(is_unsent_repeat, named))) and history.doubts.must_refuse(publish))
            or (not is_urgent(publish) and any(is_unreviewed(one, publish) for one in apart + forgotten)),
            RESTORED: (is_doubted or is_halted) and history.doubts.may_be_restored(publish),
            SET_BACK: is_doubted and history.doubts.may_be_set_back(publish),
            MISSED_EPOCH: is_doubted and history.doubts.may_have_missed_epoch(publish),
            UNDECIDED: is_doubted and history.doubts.may_be_undecided(publish),
            NO_BUCKET: is_halted and "--without-store" in publish["flags"],
            SILENT: is_halted
            and history.knowledge.has_bucket
            and ((bool(during) and may_be_silent(publish)) or history.doubts.may_await_former_self(publish)),
            OTHER_SIGNER: is_halted and history.doubts.may_have_missed_rotation(publish),
            IN_DOUBT: "begun_by" in publish,
            NO_STORE: BUCKET in history.knowledge.places(publish)
            and any(one["t0"] - CLOCK_STEP_S < publish["t1"] and publish["t0"] < one["t1"] for one in outages),
            NO_KEY: history.knowledge.has_bucket and any(fault in history.doubts.key_changes for fault in during),
        }
        is_told_why = any(holds and words in publish["error"] for words, holds in causes.items()) or history.orders.may_be_misfit(publish)
        own = [one["name"] for one in during if one["node"] == publish["node"]]
        cuts = (one for one in history.of["power-cut"] if one["node"] == publish["node"])
        is_cut = any(one["t0"] < publish["t1"] and publish["t0"] < one["t1"] for one in cuts)
        has_disk = "full_disk" not in own and not (is_cut and ("power_cut" in own or "Input/output error" in publish["error"]))
        if publish["code"] == 1 and not is_told_why and has_disk:
            yield "refused with a sound disk", publish
        if publish["code"] == 0 and publish["replied_sha"] != publish["sha"]:
            yield "the reply has another hash", publish
        if publish["code"] == 0 and is_unvouched_halt(publish) and "--without-store" in publish["flags"]:
            yield "an urgent halt without the bucket had no --unheard", publish


def only_the_gone_are_silent(history: History) -> Faults:
    """The operator dismisses each silent id that has its own machine's path. Only a directory that was replaced may leave one."""
    for node, dismissals in group(history.of["dismissed"], "node").items():
        gone: set[str] = set()
        for dismissal in dismissals:
            gone.update(dismissal["ids"])
            if len(gone) > sum(one["node"] == node and one["t0"] < dismissal["t1"] for one in history.doubts.replacements):
                yield "more ids were silent than directories replaced", dismissal


def jobs_wait_for_review(history: History) -> Faults:
    return (("taken by an issuer that had lost its floor", one) for one in history.acked if history.doubts.must_refuse(one))


def honest_delivery(history: History) -> Faults:
    """Both machines have a wire to the witness, so only a fault of their own keeps one of its classes from every neighbour."""
    witnessed = next(device["classes"] for device in history.of["device"] if device["node"] == WITNESS)
    for publish in history.acked:
        node, t0, t1 = publish["node"], publish["t0"], publish["t1"]
        cuts = [cut for cut in history.of["cut"] if (cut["node"], cut["of"]) == (node, AIR) and cut["t0"] < t1 and t0 < cut["t1"]]
        is_hindered = publish["cls"] not in witnessed or bool(cuts) or history.suffered(node, ("pause", "full_disk"), t0, t1)
        is_hindered |= any(stop["node"] == node and t0 < stop["t1"] and stop["t0"] < t1 for stop in history.of["stopped"])
        must_wait = "--without-store" in publish["flags"] and not publish["is_warned"]
        if publish["is_unsent"] and not (must_wait and is_hindered and t1 - t0 >= NEIGHBOUR_S):
            yield "it gave up on a neighbour without cause", publish
        if must_wait and not publish["is_unsent"] and any(cut["t0"] < t0 and t1 < cut["t1"] for cut in cuts):
            yield "it succeeded, and cannot have left its machine", publish


def decisions_survive(history: History) -> Faults:
    for log in history.of["log"]:
        entries = {tuple(entry) for entry in log["entries"]}
        for publish in (publish for publish in history.acked if publish["t1"] < log["t0"]):
            keepers = history.knowledge.keepers(publish, log["t1"])
            is_due = keepers if publish["cls"] in log["merged"] else keepers & {log["node"], BUCKET}
            if is_due and (publish["cls"], publish["version"], publish["sha"]) not in entries:
                yield f"acknowledged, but not in the log of {log['node']}", publish


def audit_proves_decisions(history: History) -> Faults:
    """No fault forges a line, so the audit must pass."""
    for audit in history.of["audit"]:
        if audit["code"]:
            yield "the audit fails", audit["said"]
        proofs = {tuple(line[:3]): line[3] for line in audit["lines"]}
        for publish in (one for one in history.acked if history.knowledge.keepers(one, audit["t1"])):
            allowed = {"proven"}
            if any(publish["version"] >> 40 < one["epoch"] for one in history.of["keys-revoked"]):
                allowed.add("revoked-key")
            if (proof := proofs.get((publish["cls"], publish["version"], publish["sha"]))) not in allowed:
                yield "an acknowledged publication is not proven", (proof, publish)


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
    merges_keep_urgent,
    conflicts_are_loud,
    decisions_survive,
    audit_proves_decisions,
    atomic_and_durable,
    damage_is_withdrawn,
    honest_version,
    honest_age,
    honest_max_age,
    converges,
    hooks_run,
    storage_is_capped,
    budgets_never_refill,
    junk_costs_hashes,
    nothing_crashes,
    no_version_signed_twice,
    publications_stand,
    only_the_gone_are_silent,
    jobs_wait_for_review,
    honest_delivery,
    issuer_ignores_fleet,
]
