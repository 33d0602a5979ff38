# A simulated power cut no longer reached an activation's commit

- **Found by** CI: `a_power_loss_at_any_moment_of_an_activation_leaves_a_whole_bundle` said that no cut fell in the middle.
- **Cause.** The simulator turns the time before a cut into a number of disk operations, at two for each sync. The fix for a floor
  that is mounted late has each activation read both copies first, so that allowance ran out before the commit.
- **Fix.** It allows three for each sync. The test is unchanged.
- **Tried.** Cutting by the syncs themselves would need no ratio, and was not built.
- **Cost.** A cut during a disk task falls at a later operation than before.
