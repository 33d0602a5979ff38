"""The claims of docs/testing.md about staged and scheduled releases."""

from collections.abc import Iterator
from itertools import pairwise

from .claims import (
    FORGET,
    ISSUERS,
    TAP_LAG_S,
    TICK_S,
    Claim,
    Faults,
    History,
    is_refused,
    issue_spans,
)
from .device import MAX_AGE_S
from .orders import EVERYONE, PROMOTE, includes
from .record import BUCKET, STAGED_STEP, Event, group

# Two heartbeats after an issuer's clock is set right, a sound device has given up its fast dates.
MISDATED_S = 150


def staged_reads(history: History) -> Iterator[tuple[Event, Event]]:
    """Each read of a bundle that was staged or scheduled, with the order that did so."""
    return ((read, history.orders.stagings[read["sha"]]) for read in history.reads if read["sha"] in history.orders.stagings)


def may_have_drawn_again(history: History, node: str, since: float, by: float) -> bool:
    """The draw is on both disks, and each start mends a lost copy."""
    return history.suffered(node, FORGET, since, by)


def issuers_lead_s(history: History, since: float, by: float) -> int:
    return max(0, *(error_s for node in ISSUERS for error_s in history.knowledge.errors_during(node, since, by)))


def signed_as_ordered(history: History) -> Faults:
    orders, publishes = history.orders, history.knowledge.publishes
    for signed in (one for one in history.of["signed"] if one["cls"] in orders.classes):
        staging, terms = orders.stagings.get(signed["sha"]), signed.get("terms")
        if staging:
            audience, date = orders.audience(staging, signed["t1"]), staging["terms"]["date"]
            share, groups = (terms["share"], terms["groups"]) if terms else (EVERYONE, [])
            if share > audience["share"] or not audience["groups"].issuperset(groups):
                yield "signed for more devices than was ordered", (audience, signed)
            if terms["date"] != date if terms else signed["t1"] + issuers_lead_s(history, staging["t0"], signed["t1"]) < date:
                yield "signed without its date", (staging, signed)
        # The daemon signs a scheduled bundle for everyone, with no command.
        is_daemons = staging and not terms and 0 < staging["terms"]["date"] <= signed["issued"] + TICK_S
        spans = (span for one in publishes[signed["cls"]] if not is_refused(one) for span in issue_spans(history, one))
        if not is_daemons and not any(first - TICK_S <= signed["issued"] <= last for first, last in spans):
            yield "the signed issue time is that of no command", signed
    sent = {(one["cls"], one["version"], one["sha"]) for one in history.of["signed"]}
    for order in (one for one in orders.by_version.values() if one["staged_sha"] and (one["cls"], one["version"], one["sha"]) in sent):
        staged, asked = history.releases.get((order["cls"], order["version"] + STAGED_STEP, order["staged_sha"])), order["terms"]
        if not staged or not asked or order["offers"] not in (None, staged["sha"]):
            yield "the statement does not stage what was ordered", order
        elif staged["terms"]["share"] < asked["share"] or not all(includes(staged["terms"], EVERYONE, [name]) for name in asked["groups"]):
            yield "signed for fewer devices than was ordered", (order, staged)


def draws_are_kept(history: History) -> Faults:
    for node, shown in history.orders.members.items():
        for first, second in pairwise(one for one in shown if one["first_share"] < EVERYONE):
            if first["first_share"] != second["first_share"] and not may_have_drawn_again(history, node, first["t0"], second["t1"]):
                yield "a device drew again", (first, second)


def only_the_audience(history: History) -> Faults:
    def first_shares(read: Event) -> Iterator[int]:
        """Those that the device may have had. It can have lost one before its status was read."""
        own = [(share, seen[0]["t0"], seen[-1]["t1"]) for (node, share), seen in draws.items() if node == read["node"]]
        spans = ((share, min(last, read["t0"]), max(first, read["t1"])) for share, first, last in own)
        kept = [share for share, since, by in spans if not may_have_drawn_again(history, read["node"], since, by)]
        yield from kept or [0 if may_have_drawn_again(history, read["node"], read["t0"], read["t1"] + MAX_AGE_S) else EVERYONE]

    draws = group((one for one in history.of["member"] if one["first_share"] < EVERYONE), "node", "first_share")
    admitted = set()
    for read, staging in sorted(staged_reads(history), key=lambda pair: float(pair[0]["t1"])):
        # An audience only grows, so later reads need no check.
        if (read["node"], read["sha"]) in admitted:
            continue
        audience = history.orders.audience(staging, read["t1"])
        if not includes(audience, min(first_shares(read)), history.orders.groups[read["node"]]):
            yield "active outside its audience", (audience, read)
        else:
            admitted.add((read["node"], read["sha"]))


def never_early(history: History) -> Faults:
    """No clock of a device is an excuse. An issuer's fast clock is, since it signs the time."""
    first_faults = {node: faults[0]["t0"] for node, faults in group(history.of["fault"], "node").items()}
    for read, staging in ((read, staging) for read, staging in staged_reads(history) if read["t1"] < staging["terms"]["date"]):
        is_sound = read["t1"] < first_faults.get(read["node"], read["t1"] + 1)
        if read["t1"] + issuers_lead_s(history, (staging["t0"] - MISDATED_S) * is_sound, read["t1"]) < staging["terms"]["date"]:
            yield "active before its date", (staging, read)


def on_time_without_links(history: History) -> Faults:
    if not history.of["vigil"]:
        yield "no device held the bundle in time, so this claim says nothing", None
    yield from (("not active after its date", vigil) for vigil in history.of["vigil"] if vigil["sha"] != vigil["wanted"])


def widening_drops_nobody(history: History) -> Faults:
    def may_have_ended(staging: Event, by: float) -> bool:
        """Only these can put its general bundle back in force."""
        later = (one for one in history.knowledge.publishes[staging["cls"]] if staging["t0"] < one["t0"] < by and not is_refused(one))
        is_halted = any(one.get("verb", PROMOTE) != PROMOTE for one in later)
        return is_halted or any(staging["t0"] < one["t1"] and one["t0"] < by for one in history.of["keys-revoked"])

    seen = (read for read in history.reads if read["via"] in ("active", "hook") and "told" not in read)
    for reads in group((read for read in seen if read["cls"] in history.orders.classes), "node", "cls", "via").values():
        for first, second in pairwise(reads):
            staging = history.orders.stagings.get(first["sha"])
            is_back = staging and staging["sha"] == second["sha"] != first["sha"] and first["t1"] < second["t0"]
            if staging and is_back and not (may_have_ended(staging, second["t1"]) or may_have_drawn_again(history, first["node"], first["t0"], second["t1"])):
                yield "a device went back to the general bundle", (first, second)


def cancellations_are_final(history: History) -> Faults:
    """`never_backward` and `urgent_stands` keep a device from an earlier statement. So no later one may have the bundle."""
    knowledge = history.knowledge
    for sha, staging in history.orders.stagings.items():
        later = (one for one in knowledge.publishes[staging["cls"]] if one["code"] == 0 and staging["t1"] <= one["t0"])
        ends = [one for one in later if sha not in (one["sha"], one.get("staged_sha")) and knowledge.are_in_order(staging, one)]
        for signed in history.bundles[staging["cls"], sha]:
            earlier = (end for end in ends if end["version"] < signed["version"] and end["t0"] < signed["t1"])
            # A machine cannot know what the other has published without the bucket, or what the bucket has lost.
            known = (end for end in earlier if not knowledge.has_bucket or BUCKET in knowledge.keepers(end, signed["t1"] + TAP_LAG_S))
            if end := next(known, None):
                yield "a cancelled bundle was signed again", (end, signed)


def outsiders_stay_fresh(history: History) -> Faults:
    """At rest, a heartbeat that makes a device's other classes fresh must do so for those with a rollout."""
    rest = history.of["at-rest"][0]["t1"]
    statuses = group((read for read in history.of["read"] if read["via"] == "status" and rest < read["t0"]), "node", "t0")
    has_passed = False
    for reads in statuses.values():
        ages_s = [read["confirmed_age_s"] for read in reads if read["cls"] not in history.orders.classes]
        if "max_age_s" in reads[0]:
            has_passed |= any(read.get("rollout") and read["rollout"]["sha256"] != read["sha"] for read in reads)
        elif all(age_s is not None and age_s < MAX_AGE_S - 1 for age_s in ages_s):
            yield "`--max-age` fails only for a rollout", reads
    if not has_passed:
        yield "no device on a general release passed `--max-age`", None


def status_shows_what_waits(history: History) -> Faults:
    for read in (read for read in history.statuses if read.get("rollout")):
        shown = read["rollout"]
        staged = history.releases.get((read["cls"], shown["version"], shown["sha256"]), {})
        if "terms" not in staged or staged["terms"]["date"] != (shown["not_before_unix_s"] or 0):
            yield "no statement has this rollout", read
        if (shown["state"] == "active") != (read["version"] == shown["version"]):
            yield "the rollout's state disagrees with the active version", read
    for read, newest in history.final("status"):
        staged = history.orders.staged.get((read["cls"], newest["version"]), {})
        if staged and history.orders.members[read["node"]] and (read.get("rollout") or {}).get("sha256") != staged["sha"]:
            yield "status does not show what waits", read


ROLLOUT_CLAIMS: list[Claim] = [
    signed_as_ordered,
    draws_are_kept,
    only_the_audience,
    never_early,
    on_time_without_links,
    widening_drops_nobody,
    cancellations_are_final,
    outsiders_stay_fresh,
    status_shows_what_waits,
]
