# The report invents a revocation after a halt

Script: `report_invents_a_revocation_after_a_halt`.

- **Found by** a model that checked a record of a fleet under load.
- **How it shows.** After an urgent halt in a class that has a delegate, `fleet report` has an urgent row for a version that was never published, and dates it before the rollout. It says
  "A later release was signed without this one's revocation; see `driftcast issuer status`", which is false, and status passes. The halt's own row is not urgent. An urgent rollback gives such a row too, without the warning.
- **Likely cause.** `publish/urgency.rs` makes up an urgent version just above an earlier one. `fleet/unlisted.rs` takes that for a release, and `leaves_out` holds it against the rollout that came before the halt.
  Status of a device and the refusal of a routine job name the made-up version too. Only `rollback` maps it back, by `logged_as`.
