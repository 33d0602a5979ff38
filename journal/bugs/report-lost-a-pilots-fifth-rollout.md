# The report lost a pilot's fifth rollout

Script: `report_loses_a_pilots_fifth_rollout`.

- **Found by** a model that checked a record of the fleet.
- **How it showed.** A pilot ran six staged bundles, and two of them showed no device for as long as the rollouts stood.
- **Cause.** A device names four gaps, always the same ones, and each stage took one.
- **Fix.** A device that cannot name every rollout sends a map of two bits for each. [draws-and-stage-counts.md](../draws-and-stage-counts.md#more-than-four-rollouts) has the options.
- **Test.** The script, and `a_guest_is_counted_in_every_rollout_and_in_none_by_a_map_of_others`.
- **Cost.** A map takes the place of a gap, so a gateway of c853730 counts such a pilot in three rollouts and not four.
