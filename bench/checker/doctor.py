"""Lies to add to a clean record, each with the claim that must catch it and the words of its complaint."""

import math
from collections.abc import Callable, Iterator
from itertools import combinations

from . import claims, remote_claims, rollout_claims
from .claims import ISSUERS, Claim, History
from .clock import DAY_S
from .office import (
    DRILLED,
    MAY_LACK,
    MAY_UNDO,
    MISSED_EPOCH,
    NO_BUCKET,
    OTHER_SIGNER,
    OVERTAKEN,
    RESTORED,
    SET_BACK,
    SILENT,
    UNDECIDED,
    UNREVIEWED,
)
from .orders import EVERYONE
from .record import AIR, BUCKET, CACHE, ISSUER, STAGED_STEP, STANDBY, WITNESS, Event

NOBODYS, SOMEBODYS = "0" * 64, "1" * 64
REFUSALS = (f"{UNREVIEWED} {{}}", f"{OVERTAKEN} committed first, as version {{}}")
READINGS = ("read", "counters", "budget", "stored", "held", "member")


def after_the_end(history: History) -> Callable[[float, Event], Event]:
    last = max(events[-1]["t1"] for events in history.of.values() if events)
    return lambda second, event: event | {"t0": last + second, "t1": last + second + 0.1}


def lies(history: History) -> Iterator[tuple[Claim, str, list[Event]]]:
    """They come after the run's end, when every device has the newest version and no fault excuses anything."""
    at = after_the_end(history)
    last = at(0, {})["t0"]
    (file, newest), (status, _), (body, _), (hook, _) = (
        next(history.final(via)) for via in ("active", "status", "api-bundle", "hook")
    )
    old = next(r for r in history.of["signed"] if r["cls"] == file["cls"] and r["sha"] != file["sha"])
    other = next(release for release in history.of["signed"] if release["cls"] != file["cls"])
    stale = {"sha": old["sha"], "version": old["version"]}
    publish, release = (
        history.submitted[file["cls"], file["sha"]],
        history.releases[file["cls"], newest["version"], file["sha"]],
    )
    accepted = publish | {"code": 0, "version": newest["version"] + 1, "replied_sha": publish["sha"]}
    # The run's last publication may have met an outage, which would excuse some of the lies.
    accepted["flags"] = [flag for flag in publish["flags"] if flag != "--without-store"]
    damage = {"kind": "damage", "node": file["node"], "cls": file["cls"], "sha": NOBODYS}
    ready = {"kind": "ready", "node": file["node"]}
    growth = history.of["growth"][0]

    yield claims.only_signed_bytes, "never signed", [at(1, file | {"sha": NOBODYS})]
    yield (claims.only_signed_bytes, "never signed", [at(1, file | {"sha": other["sha"]})])
    yield claims.only_signed_bytes, "nobody submitted", [release | {"sha": NOBODYS}]
    yield claims.only_signed_bytes, "ETag", [body | {"etag": old["sha"]}]
    yield (claims.only_signed_bytes, "does not take", [file | {"node": "sensor", "cls": "maps"}])
    yield claims.never_backward, "older", [at(1, file | {"sha": old["sha"]})]
    yield claims.never_backward, "older", [at(1, status | stale)]
    yield claims.never_backward, "older", [at(1, body | {"sha": old["sha"]})]
    urgent = at(1, accepted | {"flags": ["--urgent"]})
    revoked = file | {"node": "new-c", "sha": NOBODYS}
    urgent, routine = (urgent | {"sha": NOBODYS}, at(2, accepted | {"flags": [], "sha": SOMEBODYS, "begun_by": last}))
    early = [urgent, routine, release | {"sha": SOMEBODYS, "version": 1}]
    yield (claims.urgent_stands, "gave way", [*early, at(3, revoked), at(4, revoked | {"sha": SOMEBODYS})])
    # The routine one is made apart from the urgent one, and under a later root that revoked nothing.
    rotated = [release | {"sha": NOBODYS, "version": 90 << 40}, release | {"sha": SOMEBODYS, "version": 91 << 40}]
    rotated += [urgent, routine, at(1, {"kind": "damage", "node": urgent["node"], "cls": None, "sha": None})]
    rotated += [rotated[-1] | {"node": BUCKET}]
    yield (claims.urgent_stands, "gave way", [*rotated, at(3, revoked), at(4, revoked | {"sha": SOMEBODYS})])
    merged = at(5, newest | {"kind": "merged", "version": 1, "code": 0})
    yield claims.merges_keep_urgent, "did not know", [*early, merged]
    yield (claims.merges_keep_urgent, "had replaced", [early[-1], at(0, routine), urgent, merged])
    apart = [
        {"kind": "cut", "node": node, "of": end, "refusing": last, "t0": last, "t1": last + 3}
        for node in (ISSUER, STANDBY)
        for end in (AIR, BUCKET)
    ]
    rival = at(2, accepted | {"flags": ["--without-store"], "sha": SOMEBODYS, "node": STANDBY})
    yield (claims.conflicts_are_loud, "on a conflict", [*apart, urgent | {"node": ISSUER}, rival, merged])
    # An urgent halt without the bucket needs `--unheard`, and then beats a promotion despite an older revocation.
    top, flags = accepted["version"], ["--urgent", "--without-store"]
    staging = at(2, accepted | {"node": STANDBY, "flags": [], "verb": "publish", "offers": SOMEBODYS, "sha": "2" * 64, "version": top + 200})
    halt = at(4, staging | {"flags": [*flags, "--unheard"], "verb": "rollback", "offers": None, "version": top + 400})
    yield claims.publications_stand, "no --unheard", [halt | {"flags": flags}]
    revocation = urgent | {"node": ISSUER, "version": top + 100}
    promotion = at(5, staging | {"node": ISSUER, "verb": "promote", "offers": None, "sha": SOMEBODYS, "version": top + 500})
    won = {key: promotion[key] for key in ("sha", "version")}
    outage = [cut | {"t0": last + 2.5, "t1": last + 6} for cut in apart]
    orders = [one | {"begun_by": None} for one in (staging, revocation, halt, promotion)]
    yield claims.merges_keep_urgent, "did not know", [*outage, *orders, release | won, at(7, merged | won)]
    yield claims.conflicts_are_loud, "done what it asks", [newest | {"code": 1}]
    yield (claims.conflicts_are_loud, "still in doubt", [newest | {"kind": "prepared", "is_doubted": True}])
    in_conflict = at(3, newest | {"kind": "prepared", "is_doubted": True, "version": accepted["version"], "losers": [1]})
    late = [at(1, accepted), release | {"version": 1, "urgent": 1}, at(1, {"kind": "floor-replaced", "node": ISSUER})]
    yield claims.conflicts_are_loud, "still in doubt", [*late, at(0, in_conflict | {"kind": "unprepared"}), in_conflict]
    yield claims.conflicts_are_loud, "still in doubt", [*late, in_conflict | {"is_otherwise_sound": False}]
    yield claims.conflicts_are_loud, "still in doubt", [late[0], late[2], at(5, late[1]), at(6, in_conflict)]
    yield claims.atomic_and_durable, "gone", [at(1, file | {"sha": None})]
    makeshift = {"kind": "makeshift", "node": file["node"], "t0": last, "t1": last + 2}
    yield claims.atomic_and_durable, "gone", [makeshift, at(1, file | {"sha": None})]
    for witness in (ready, status):
        yield (claims.damage_is_withdrawn, "vouched", [at(1, damage), at(2, witness), at(3, file | {"sha": NOBODYS})])
    yield claims.honest_version, "no release", [status | {"sha": old["sha"]}]
    yield claims.honest_version, "state", [status | {"newest": status["version"] + 1}]
    for missing in (None, status["version"]):
        yield claims.honest_version, "state", [status | {"state": "disputed", "missing_urgent": missing}]
    one, two = ({"sha": sha, "version": top + step} for step, sha in enumerate((NOBODYS, SOMEBODYS)))
    made = [release | one, release | two, at(1, urgent | one)]
    second, amnesia = at(3, urgent | two), [at(2, damage | {"node": node, "cls": None}) for node in (urgent["node"], BUCKET)]
    twin = {"sha": "2" * 64, "version": two["version"]}
    # The dispute names a forebear, also if a machine that had forgotten it gave another bundle the shown version. Or it names
    # a successor, one that has not begun or one that was refused. The last is of an unknown version.
    for shown, named, story in (
        (two, one, [second]),
        (two, one, [second, *(at(3.5, lost) for lost in amnesia), release | twin, at(3.7, urgent | twin)]),
        (one, two, [second]),
        (one, two, [*amnesia, at(5, second)]),
        (one, two, [*amnesia, second | {"code": 1, "version": None, "error": OVERTAKEN}]),
        (two | {"version": top + 2}, one, []),
    ):
        dispute = status | shown | {"state": "disputed", "newest": shown["version"], "missing_urgent": named["version"]}
        yield claims.honest_version, "state", [*made, *story, at(4, dispute)]
    yield (claims.honest_age, "since issue", [status | {"age_s": status["t0"] - release["issued"] - 0.1}])
    yield claims.honest_age, "no age", [status | {"age_s": None, "node": "new-c"}]
    lost = {"kind": "clock-lost", "node": "new-c"}
    yield (claims.honest_age, "no age", [at(10, lost), at(11, status | {"age_s": None, "node": "new-c"})])
    yield (claims.honest_age, "superseded", [at(1, accepted), at(2, status | {"confirmed_age_s": 0.5})])
    floor_lost, data_lost = (at(2, {"kind": kind, "node": publish["node"]}) for kind in ("floor-replaced", "data-changed"))
    confirmed = at(5, status | {"confirmed_age_s": 0.5})
    yield claims.honest_age, "superseded", [at(1, accepted), floor_lost, data_lost, confirmed]
    for losses in [[floor_lost], [data_lost], [floor_lost, at(3, data_lost)]] + [[floor_lost, data_lost]] * history.knowledge.has_bucket:
        yield claims.honest_age, "superseded", [at(1, accepted), *losses, at(4, publish), confirmed]
    yield claims.honest_age, "issue time", [release | {"issued": publish["t1"] + 1}]
    fresh = status | {"node": "new-c", "max_age_s": 30, "confirmed_age_s": 1, "daemon": "running"}
    yield claims.honest_max_age, "lately confirmed", [fresh | {"confirmed_age_s": 31}]
    warned = at(2, file | {"node": "new-c", "missing_urgent": urgent["version"]})
    revocation = at(1, release | dict.fromkeys(("version", "urgent", "decision", "restates"), urgent["version"]) | {"statement": NOBODYS})
    stored, relayed = (at(2, {"kind": "held", "node": "new-c", "via": via, "statement": NOBODYS}) for via in (CACHE, AIR))
    restart, kill = (at(4, {"kind": "stopped", "node": "new-c", "life": 0, "is_clean": is_clean}) for is_clean in (True, False))
    resigned = at(3, release | {"version": 90 << 40, "restates": 90 << 40, "statement": SOMEBODYS})
    harmless = at(3, {"kind": "data-changed", "node": "new-c"})
    for story in ([warned], [warned, restart], [relayed, harmless], [relayed, restart], [stored, kill]):
        yield claims.honest_max_age, "was known", [revocation, *story, at(5, fresh)]
    yield claims.honest_max_age, "was known", [revocation, stored, resigned, kill, at(5, fresh | {"version": 90 << 40})]
    yield claims.honest_max_age, "was known", [revocation, stored, kill, at(5, fresh | {"daemon": "stopped"})]
    yield claims.honest_max_age, "was known", [at(5, fresh | {"missing_urgent": urgent["version"]})]
    yield (claims.converges, "not the newest", [at(1, newest | {"version": old["version"]})])
    yield claims.converges, "not the newest", [at(1, status | {"state": "fetching"})]
    yield (claims.converges, "ten minutes", [history.of["settled"][0] | {"late": ["sensor"]}])
    fast: list[Event] = [{"kind": "clock", "node": node, "error_s": error_s} for node, error_s in (("new-c", 2 * DAY_S), (ISSUER, 90))]
    for causes in combinations([*fast, {"kind": "fault", "node": "new-c", "name": "lose_floor"}], 2):
        yield (claims.converges, "adopted", [*(at(1, one) for one in causes), at(2, {"kind": "adopted", "node": "new-c"})])
    wiped, adopted = at(100, {"kind": "fault", "node": "new-c", "name": "wipe_all"}), at(101, {"kind": "adopted", "node": "new-c"})
    for mended in fast:
        yield claims.converges, "adopted", [*(at(1, one) for one in fast), at(2, mended | {"error_s": 0}), wiped, adopted]
    yield claims.hooks_run, "last hook", [at(1, newest | {"version": old["version"]})]
    yield claims.hooks_run, "out of order", [at(1, hook), at(2, hook | stale)]
    yield (claims.hooks_run, "before its bundle", [hook | {"file": old["sha"], "t0": 1, "t1": 2}])
    cap_bytes = next(device["cap_bytes"] for device in history.of["device"] if device["node"] == "sensor")
    yield (claims.storage_is_capped, "cap", [at(1, {"kind": "stored", "node": "sensor", "bytes": cap_bytes + 1})])
    budget = history.of["budget"][-1]
    refill = at(2, budget | {"left_bytes": budget["left_bytes"] + 100_000})
    full = {"kind": "data-full", "node": budget["node"], "has_budget": True}
    yield claims.budgets_never_refill, "more is left", [refill]
    yield claims.budgets_never_refill, "more is left", [at(1, full), refill]
    checks = history.of["junk"][0]["frames"] // 10
    yield (claims.junk_costs_hashes, "checks", [at(1, {"kind": "counters", "signature_checks": checks})])
    yield (claims.nothing_crashes, "sensor", [at(1, {"kind": "trouble", "node": "sensor", "what": "panicked"})])
    yield claims.no_version_signed_twice, "one version", [release | {"body": NOBODYS}]
    yield (claims.no_version_signed_twice, "lower version", [at(1, accepted | {"version": 1})])
    yield (claims.decisions_survive, "not in the log", [at(1, accepted), at(2, history.of["log"][-1])])
    audit = history.of["audit"][-1]
    yield claims.audit_proves_decisions, "fails", [audit | {"code": 1}]
    yield claims.audit_proves_decisions, "not proven", [at(1, accepted), at(2, audit)]
    yield (claims.publications_stand, "refused", [at(1, publish | {"code": 1, "error": "no"})])
    upgrade = at(1, {"kind": "fault", "node": publish["node"], "name": "upgrade"})
    failed, cut = at(1, publish | {"code": 1, "error": "Input/output error"}), upgrade | {"kind": "power-cut"}
    yield claims.publications_stand, "refused", [upgrade, failed]
    yield claims.publications_stand, "refused", [upgrade, cut | {"node": "new-c"}, failed]
    yield claims.publications_stand, "refused", [upgrade, cut, failed | {"error": "no"}]
    overheard = publish | {"code": 1, "flags": ["--urgent"], "error": f"could undo the urgent version {newest['version']}"}
    yield claims.publications_stand, "refused", [at(1, overheard)]
    first = at(1, accepted | {"flags": ["--urgent"]})
    review = at(2, first | {"version": first["version"] + 1, "sha": NOBODYS, "replied_sha": NOBODYS})
    refused: Event = accepted | {"code": 1, "flags": [], "version": None, "sha": SOMEBODYS}
    unreviewed, overtaken = (refused | {"error": words.format(first["version"])} for words in REFUSALS)
    yield claims.publications_stand, "refused", [first, review, at(3, unreviewed)]
    reviews = [review | {"node": node} for node in ISSUERS]
    reviews += [at(3, review), at(4, damage | {"node": review["node"], "cls": None})]
    for cause in (RESTORED, SET_BACK, f"{MISSED_EPOCH} 1 ended", UNDECIDED):
        yield (claims.publications_stand, "refused", [*reviews, at(5, refused | {"error": f"{cause}, {MAY_LACK}"})])
    no_floor = at(1, {"kind": "floor-replaced", "node": accepted["node"]})
    # A halt is refused after a restore, although every former id is dismissed and the class has been published under the last root.
    restore = [at(0, no_floor), at(0, no_floor | {"kind": "data-replaced"}), at(0, upgrade | {"name": "restore_with_floor"})]
    ids = [str(number) for number in range(len(history.doubts.replacements) + 1)]
    recovery = [*restore, at(1, no_floor | {"kind": "dismissed", "ids": ids}), *reviews, at(5, review | {"version": 90 << 40})]
    for cause in (NO_BUCKET, SILENT, RESTORED, OTHER_SIGNER):
        halted = {"verb": "rollback", "offers": None, "flags": ["--urgent"], "error": f"{cause}, {MAY_LACK}. An urgent {MAY_UNDO}"}
        yield claims.publications_stand, "refused", [*recovery, at(6, refused | halted)]
    # It blames a silent machine during a fault that hurts only its own, or only the other's radio.
    colleague = next(node for node in ISSUERS if node != refused["node"])
    blaming = at(100, refused | halted | {"error": f"{SILENT}, {MAY_LACK}. An urgent {MAY_UNDO}"})
    running = at(0, ready | {"node": colleague})
    for node, name in ((refused["node"], "pause"), (colleague, "flood"), (colleague, "cut_off")):
        yield claims.publications_stand, "refused", [*recovery, running, at(100, upgrade | {"node": node, "name": name}), blaming]
    yield claims.only_the_gone_are_silent, "more ids", [at(1, no_floor | {"kind": "dismissed", "ids": ids})]
    # The refusal names what `revoke` signed, which the issuer either cannot have forgotten or has reviewed.
    original = at(0, accepted | {"flags": [], "sha": "2" * 64})
    repeat = [at(0, first), original, release | {"version": 90 << 40, "sha": original["sha"]}]
    repeat += [at(1, {"kind": "keys-revoked", "node": accepted["node"], "epoch": 90})]
    repeat += [at(4, refused | {"error": REFUSALS[0].format(90 << 40)})]
    yield claims.publications_stand, "refused", repeat
    yield claims.publications_stand, "refused", [*repeat, at(2, no_floor), at(3, review)]
    yield (claims.jobs_wait_for_review, "lost its floor", [no_floor, at(2, accepted | {"flags": []})])
    yield (claims.honest_delivery, "cannot have left", [*apart, rival | {"is_unsent": False, "is_warned": False}])
    yield (claims.honest_delivery, "gave up", [rival | {"cls": DRILLED[0], "is_unsent": True, "is_warned": False, "t1": last + 60}])
    killed = [first | {"code": -9}, {"kind": "log", "entries": [(first["cls"], first["version"], first["sha"])], "t1": last}]
    yield (claims.publications_stand, "refused", [*killed, at(2, overtaken), at(3, overtaken)])
    yield (claims.issuer_ignores_fleet, "files", [growth | {"t1": 0, "after": growth["after"] | {"guest": 9}}])
    yield (claims.issuer_ignores_fleet, "sent", [growth | {"t1": 0, "sent_bytes": growth["fetched_bytes"]}])


def remote_lies(history: History) -> Iterator[tuple[Claim, str, list[Event]]]:
    head, bill, push = history.of["head"][-1], history.of["bill"][-1], history.of["push"][-1]
    later = {"t0": head["t1"] + 1000, "t1": head["t1"] + 1000}
    lower = {cls: 1 for cls in head["versions"]}
    yield remote_claims.mirrors_stay_whole, "went back", [head | later | {"versions": lower}]
    yield remote_claims.mirrors_stay_whole, "went back", [head | later | {"versions": {}}]
    ahead = head | later | {"epoch": 90, "versions": dict.fromkeys(lower, (90 << 40) + 1)}

    def at(second: float, event: Event) -> Event:
        return event | {name: time + second for name, time in later.items()}

    drop, root_back = at(1, head | {"epoch": 89}), {"kind": "root-back", "version": 90 << 40}
    root_lost = at(-60, {"kind": "statements-lost", "versions": [90 << 40]})
    yield remote_claims.mirrors_stay_whole, "went back", [ahead, drop]
    yield remote_claims.mirrors_stay_whole, "went back", [root_lost, at(-10, root_back), ahead, drop, at(2, ahead)]
    yield remote_claims.mirrors_stay_whole, "not recover", [root_lost, ahead, drop, at(2, root_back)]
    yield remote_claims.mirrors_stay_whole, "torn", [head | later | {"versions": None}]
    yield remote_claims.mirrors_stay_whole, "lacks", [head | later | {"missing": [1]}]
    yield remote_claims.budgets_cap_bills, "billed", [bill | {"t1": bill["t1"] + 1, "bytes": bill["bytes"] + bill["budget"] // 2}]
    for has_rows, wait_s in ((True, 30), (False, 80)):
        late = {"has_rows": has_rows, "arrived_at": push["holds_at"] + wait_s}
        yield remote_claims.pushes_resume, "waited", [push | late]
    yield remote_claims.pushes_resume, "ten minutes", [push | {"arrived_at": None}]
    yield remote_claims.fountain_is_heard, "no symbols", [history.of["remote"][0] | {"listeners": ["new-c"]}]


def rollout_lies(history: History) -> Iterator[tuple[Claim, str, list[Event]]]:
    """They are about the stage and the schedule that a run ends with."""
    at = after_the_end(history)
    *_, staging, scheduling = history.orders.stagings.values()
    widening = history.orders.promotions(staging, math.inf)[-1]
    staged, scheduled = (history.orders.staged[order["cls"], order["version"]] for order in (widening, scheduling))
    status = next(read for read, _ in history.final("status") if (read["node"], read["cls"]) == (WITNESS, scheduled["cls"]))
    file = {"kind": "read", "via": "active", "node": "stranger", "cls": staged["cls"], "sha": staged["sha"]}
    member = {"kind": "member", "node": "stranger", "first_share": staged["terms"]["share"] + 1, "groups": ["other"]}
    stranger = [at(0, member | {"kind": kind}) for kind in ("groups", "member")]

    def on(release: Event, **terms: object) -> Event:
        return release | {"terms": release["terms"] | terms}

    def plain(release: Event) -> Event:
        return {key: value for key, value in release.items() if key != "terms"}

    for wider in (on(staged, share=EVERYONE - 1), on(staged, groups=["other"]), plain(staged) | {"version": 1}):
        yield rollout_claims.signed_as_ordered, "more devices", [wider]
    for narrower in (on(staged, share=1), on(history.orders.staged[staging["cls"], staging["version"]], groups=[])):
        yield rollout_claims.signed_as_ordered, "fewer devices", [narrower]
    for undated in (on(scheduled, date=0), plain(scheduled) | {"version": 1}):
        yield rollout_claims.signed_as_ordered, "without its date", [undated]
    yield rollout_claims.signed_as_ordered, "no command", [staged | {"issued": 1}]
    yield rollout_claims.signed_as_ordered, "does not stage", [widening | {"staged_sha": NOBODYS}]
    one_disk = at(1, {"kind": "fault", "node": "stranger", "name": "wipe"})
    yield rollout_claims.draws_are_kept, "drew again", [*stranger, one_disk, at(2, member | {"first_share": 1})]
    yield rollout_claims.only_the_audience, "outside", [*stranger, one_disk, at(2, file)]
    before_widening = {"t0": staging["t1"], "t1": staging["t1"]}
    hasty = [one | before_widening | {"first_share": staged["terms"]["share"]} for one in [*stranger, file]]
    yield rollout_claims.only_the_audience, "outside", [*hasty, hasty[1] | {"t0": 0}]
    early = file | {"cls": scheduled["cls"], "sha": scheduled["sha"]} | dict.fromkeys(("t0", "t1"), scheduled["terms"]["date"] - 0.001)
    fast = at(1, {"kind": "clock", "node": "stranger", "error_s": 9 * DAY_S})
    long_ago = [fast | {"node": ISSUER, "t0": 1, "t1": 1, "error_s": 0.002}, fast | {"node": ISSUER, "t0": 2, "t1": 2, "error_s": 0}]
    for story in ([fast, one_disk], long_ago):
        yield rollout_claims.never_early, "before its date", [*story, early]
    yield rollout_claims.on_time_without_links, "not active", [history.of["vigil"][0] | {"sha": NOBODYS}]
    yield rollout_claims.widening_drops_nobody, "went back", [at(0, file), one_disk, at(2, widening), at(3, file | {"sha": staging["sha"]})]
    both_disks, pilot = one_disk | {"name": "wipe_all"}, stranger[0] | {"groups": staged["terms"]["groups"]}
    for joined, fault, general in ((stranger[0], one_disk, widening), (pilot, both_disks, widening), (stranger[0], both_disks, staging)):
        reads = [at(0, file | {"version": staged["version"]}), at(2, file | {"version": general["version"], "sha": general["sha"]})]
        yield claims.never_backward, "older", [joined, fault, *reads]
    hook = next(run for run, _ in history.final("hook") if run["cls"] == scheduled["cls"])
    yield claims.hooks_run, "last hook", [at(1, hook | {"sha": scheduled["sha"], "version": scheduled["version"]})]
    revocation = at(1, history.submitted[staging["cls"], staging["sha"]] | {"sha": NOBODYS, "version": staged["version"] + STAGED_STEP})
    restored = at(2, {"kind": "damage", "node": revocation["node"], "cls": None, "sha": None})
    yield rollout_claims.cancellations_are_final, "signed again", [revocation, restored, at(3, staged | {"version": 90 << 40})]
    stale = {key: value for key, value in status.items() if key != "max_age_s"}
    yield rollout_claims.outsiders_stay_fresh, "only for a rollout", [at(1, stale), at(1, stale | {"cls": DRILLED[0], "confirmed_age_s": 1})]
    yield rollout_claims.status_shows_what_waits, "does not show", [at(1, status | {"rollout": None})]
    yield rollout_claims.status_shows_what_waits, "no statement", [status | {"rollout": status["rollout"] | {"not_before_unix_s": 1}}]
    yield rollout_claims.status_shows_what_waits, "disagrees", [status | {"rollout": status["rollout"] | {"state": "active"}}]
    due = next(newest for read, newest in history.final("status") if (read["node"], read["cls"]) == (WITNESS, staged["cls"]))
    other_side = {"node": WITNESS, "first_share": EVERYONE if due["version"] == staged["version"] else 1}
    yield claims.converges, "not the newest", [at(1, member | other_side)]


def complaints(claim: Claim, words: str, events: list[Event]) -> int:
    return sum(words in complaint for complaint, _ in claim(History(events)))


def uncaught(events: list[Event]) -> tuple[int, list[str]]:
    """How many doctored records were tried, and those that passed."""
    # A wrong clock excuses much, so the lies are told of a run that had none.
    events = [event for event in events if event["kind"] != "clock"]
    # Each lie is judged with the whole record, so the many readings from before the end are left out.
    end = next(event["t1"] for event in events if event["kind"] == "end")
    events = [event for event in events if event["kind"] not in READINGS or event["t1"] > end or event.get("via") == "hook"]
    history = History(events)
    told = [*lies(history), *(remote_lies(history) if history.of["remote"] else [])]
    told += rollout_lies(history) if history.of["rollouts"] else []
    missed = [
        f"{claim.__name__}: {words}"
        for claim, words, added in told
        if complaints(claim, words, events + added) <= complaints(claim, words, events)
    ]
    return len(told), missed
