# A rollback that gave way was not delivered as a revocation is

- **Found by** a model that tested 0.2.0. In each script the control publishes the old file with `--urgent`, and passes.
- **Cause.** Its [made-up urgent version](../old-bundles-give-way.md) was neither its own nor above the bad release. Four places assume one or the other.

  | Script | How it showed | The assumption |
  |---|---|---|
  | `holder_hides_a_rollback_that_gives_way` | A truck that rejected the next release never got the rollback from its gateway | An advert offers an urgent version only if that is above the asker's active release |
  | `issuer_has_no_shortcut_for_a_rollback_that_gives_way` | After a routine successor, a parcel lacked the rollback | The shelf finds a revocation by its own urgent version |
  | `pilot_skips_a_halt_that_gives_way` | A pilot kept the harmful bundle while it fetched the next stage | A halt's urgent version is above the last staged one |
  | `later_revocation_blocks_a_rollback_that_gives_way` | A truck that rejected a later revocation refused the rollback's parcel | A low urgent version counts only while the newest release has it |

- **Fix.** None of the four places changed. [An urgent version is a real release's own](../real-urgent-versions.md), so their assumption holds again.
- **Limit.** A rollback that an issuer machine of 0.2.0 signs still has these faults.
