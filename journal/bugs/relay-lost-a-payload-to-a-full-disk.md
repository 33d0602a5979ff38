# A rotation just before a full disk left a class unsent for good

Seed: `driftcast-lab explore --seed 9200569`.

- **Found by** the explorer.
- **How it showed.** Devices heard of the class's release, and nobody had its payload.
- **Cause.** The issuer's relay evicted the payload to save the new root. Only damage made the issuer hand payloads over again.
- **Fix.** Such an eviction counts as a loss too, and the bar on fetching an evicted payload does not hold for one that is imported.
- **Test.** `tests/rotations.rs` in the lab.
- **What failed.** Letting in only a payload that was being offered. The next plan barred it again, while it waited for room.
- **Cost.** While the disk stays too full for urgent work, the issuer hands its payloads over repeatedly.
