"""When the issuer may refuse a routine publication or an urgent halt for what it could have forgotten, and when it must."""

import math
import re
from collections import defaultdict

from .knowledge import is_urgent
from .record import BUCKET, ISSUER, STANDBY, Event


class Doubts:
    def __init__(self, of: defaultdict[str, list[Event]], has_bucket: bool) -> None:
        self.has_bucket, self.publishes, self.revocations = (has_bucket, of["publish"], of["keys-revoked"])
        self.floors = [one for one in of["floor-replaced"] if one["node"] in (ISSUER, STANDBY)]
        self.bucket_restores = [one for one in of["forgot"] if one["node"] == BUCKET]
        # A sound floor makes up for any damage to the data, so that is no cause.
        self.mishaps = self.floors + self.bucket_restores
        self.replacements = [one for one in of["data-replaced"] if one["node"] in (ISSUER, STANDBY)]
        self.dismissals = of["dismissed"]
        self.key_changes = [one for one in of["fault"] if re.search("rotat|revoke", one["name"])]
        self.data_losses = of["data-changed"]
        self.stored = [one for one in self.publishes if one["code"] == 0 and "--without-store" not in one["flags"]]

    def since_mishaps(self, publish: Event) -> list[Event]:
        """The earlier publications of its class that were stored when every machine had surely noticed every mishap."""
        noticed = 0.0
        for mishap in (one for one in self.mishaps if one["t0"] < publish["t1"]):
            # Each machine compares a restored bucket with its own floor.
            for node in (ISSUER, STANDBY) if mishap["node"] == BUCKET else (mishap["node"],):
                uses = (one["t1"] for one in self.stored if one["node"] == node and mishap["t1"] < one["t0"])
                noticed = max(noticed, min(uses, default=math.inf))
        ended = max((one["t1"] for one in self.mishaps if one["t0"] < publish["t1"]), default=0)
        earlier = (one for one in self.stored if one["cls"] == publish["cls"] and ended < one["t0"] and one["t1"] < publish["t0"])
        return [one for one in earlier if noticed < one["t0"] or noticed == one["t1"]]

    def has_had_mishap(self, publish: Event, since: float = 0) -> bool:
        return any(since < one["t0"] < publish["t1"] for one in self.mishaps)

    def may_be_restored(self, publish: Event) -> bool:
        return self.has_had_mishap(publish) and not self.since_mishaps(publish)

    def may_be_set_back(self, publish: Event) -> bool:
        """Whether its machine has no bucket, and lost data after a revocation of its class, which has not been published since."""
        revoked = min((one["t0"] for one in self.publishes if one["cls"] == publish["cls"] and is_urgent(one)), default=math.inf)
        # A revocation of keys signs each class again as urgent.
        revoked = min([revoked, *(one["t0"] for one in self.revocations)])
        last = max((one["t0"] for one in self.stored if one["cls"] == publish["cls"] and one["t1"] < publish["t0"]), default=0)
        losses = (one for one in self.data_losses if one["node"] == publish["node"] and one["t0"] < publish["t1"])
        return not self.has_bucket and any(max(revoked, last) < one["t1"] for one in losses)

    def may_have_missed_epoch(self, publish: Event) -> bool:
        latest = max((one["version"] >> 40 for one in self.since_mishaps(publish)), default=0)
        named = re.findall(r"how epoch (\d+) ended", publish["error"])
        return self.has_had_mishap(publish) and any(latest <= int(epoch) for epoch in named)

    def may_have_missed_rotation(self, publish: Event) -> bool:
        """Whether there was a mishap, and the class has not been published since under the latest root."""
        latest = max((one["version"] >> 40 for one in self.since_mishaps(publish)), default=1)
        return self.has_had_mishap(publish) and latest < 1 + sum(one["t0"] < publish["t1"] for one in self.key_changes)

    def may_await_former_self(self, publish: Event) -> bool:
        """Each directory that is replaced leaves one silent id on the bucket's roll, until that is dismissed."""

        def stands(dismissal: Event) -> bool:
            restores = (one for one in self.bucket_restores if one["t0"] < publish["t1"])
            is_undone = any(one["since"] < dismissal["t1"] and dismissal["t0"] < one["t1"] for one in restores)
            return dismissal["t1"] < publish["t0"] and not is_undone

        gone = {former for one in filter(stands, self.dismissals) for former in one["ids"]}
        return len(gone) < sum(one["t0"] < publish["t1"] for one in self.replacements)

    def may_be_undecided(self, publish: Event) -> bool:
        """Whether keys were revoked beside another machine, and the class has not been published since."""
        latest = max((one["version"] >> 40 for one in self.since_mishaps(publish)), default=0)
        return self.has_bucket and any(one["t0"] < publish["t1"] and latest < one["epoch"] for one in self.revocations)

    def must_refuse(self, publish: Event) -> bool:
        """Whether no urgent publication of its class, not even this one, was tried since its machine's floor was replaced."""
        losses = [one["t1"] for one in self.floors if one["node"] == publish["node"] and one["t1"] < publish["t0"]]
        tries = (one for one in self.publishes if one["cls"] == publish["cls"] and is_urgent(one))
        return bool(losses) and not any(max(losses) < one["t1"] and one["t0"] < publish["t1"] for one in tries)
