# The report invents a revocation after a halt

Scripts: `report_invents_a_revocation_after_a_halt` and `report_invents_a_revocation_for_an_unheard_halt`.

- **Found by** a model that checked a record of a fleet under load.
- **How it showed.** After an urgent halt in a class that has a delegate, `fleet report` had an urgent row for a version that was never published, and dated it before the rollout. It said
  "A later release was signed without this one's revocation; see `driftcast issuer status`", which was false, and status passed. The halt's own row was not urgent. An urgent rollback gave such a row too, without the warning.
- **Cause.** 0.2.0 makes up an urgent version just above an earlier one. `fleet/unlisted.rs` takes that for a release, and `leaves_out` holds it against the rollout that came before the halt.
  Status of a device and the refusal of a routine job name the made-up version too. Only `rollback` maps it back, by `logged_as`.
- **Fix.** [Another fix](report-listed-an-unpublished-urgent-version.md) has a gateway compare the halt with the rollout before it, and so see that the halt is urgent.
- **What that left.** A model that tested that fix found the old answer where the halt is only in the trust file, or the gateway has restarted since. The counts then err on the low side.
- **Second fix.** [An urgent version is a real release's own](../real-urgent-versions.md), so only a halt that 0.2.0 signs can still be listed so.
- **Not built.** The halt's statement alone cannot settle it. A routine halt of a later rollout has the same urgent version and the same form. To take that for the urgent one would date the revocation too late, and shorten its time to 99%.
