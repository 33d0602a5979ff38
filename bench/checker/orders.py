"""What operators ordered for each staged bundle, and which release a device should therefore run.

An order is recorded as a publication of the general bundle. Its `offers` is the hash of the file that it staged, if any.
"""

from collections import defaultdict
from collections.abc import Iterable

from .knowledge import Knowledge
from .record import ISSUER, STAGED_STEP, STANDBY, Event, group

# Shares are in hundredths of a percent.
EVERYONE = 10_000
STAGE, PROMOTE, ROLLBACK = "publish", "promote", "rollback"
# From the refusals of an order that does not fit its class. After the second kind, the operator must publish a bundle.
MISFITS = ("no staged or scheduled release", "only widens", "given this bundle already", "scheduled release has come")
DEAD_ENDS = ("cannot be sure which", "lost or damaged")


def is_misfit(publish: Event) -> bool:
    return "verb" in publish and any(words in publish["error"] for words in MISFITS + DEAD_ENDS)


def includes(terms: Event, first_share: int, groups: Iterable[str]) -> bool:
    return first_share <= terms["share"] or not set(groups).isdisjoint(terms["groups"])


def due_release(general: Event, staged: Event | None, member: Event | None) -> Event:
    """`member` is what a device's status says of its draw and groups."""
    if staged and member and includes(staged["terms"], member["first_share"], member["groups"]):
        return staged if staged["terms"]["date"] < member["t0"] else general
    return general


class Orders:
    def __init__(self, of: defaultdict[str, list[Event]], knowledge: Knowledge) -> None:
        self.of, self.knowledge = of, knowledge
        self.classes = {cls for one in of["rollouts"] for cls in one["classes"]}
        orders = [publish for publish in of["publish"] if "verb" in publish]
        self.stagings = {order["offers"]: order for order in orders if order["offers"]}
        self.by_version = {(order["cls"], order["version"]): order for order in orders if order["code"] == 0}
        self.staged = {(one["cls"], one["version"] - STAGED_STEP): one for one in of["signed"] if "terms" in one}
        self.groups = {one["node"]: one["groups"] for one in of["groups"]}
        self.members = group(of["member"], "node")

    def promotions(self, staging: Event, by: float) -> list[Event]:
        """Those that may have been of its bundle. One that failed does not say of which it was."""
        tried = (one for one in self.knowledge.publishes[staging["cls"]] if one.get("verb") == PROMOTE and not is_misfit(one))
        later = (one for one in tried if staging["t0"] < one["t0"] < by)
        return [one for one in later if one["code"] or staging["offers"] in (one["sha"], one["staged_sha"])]

    def audience(self, staging: Event, by: float) -> Event:
        """The widest that its bundle can have had."""
        asked = [order["terms"] for order in [staging, *self.promotions(staging, by)]]
        return {"share": max(terms["share"] for terms in asked), "groups": {name for terms in asked for name in terms["groups"]}}

    def due_at_end(self, node: str, newest: Event) -> Event:
        staged = self.staged.get((newest["cls"], newest["version"]))
        due = due_release(newest, staged, next(reversed(self.members[node]), None))
        return newest if due is newest else newest | {"version": due["version"], "shas": [due["sha"]]}

    def may_be_misfit(self, order: Event) -> bool:
        """Operators go by their last reply, so an order fits unless something else has changed the class since."""
        earlier = [one for one in self.knowledge.publishes[order["cls"]] if one["t1"] <= order["t0"]]
        if not is_misfit(order) or not earlier:
            return False
        last = earlier[-1]
        is_revoked = any(last["t0"] < one["t1"] and one["t0"] < order["t1"] for one in self.of["keys-revoked"])
        errors_s = (error_s for node in (ISSUER, STANDBY) for error_s in self.knowledge.errors_during(node, last["t0"], order["t1"]))
        is_past = 0 < last.get("staged_date", 0) < order["t1"] + max(0, *errors_s)
        return bool(last["code"] or is_revoked or is_past or not self.knowledge.are_in_order(last, order))
