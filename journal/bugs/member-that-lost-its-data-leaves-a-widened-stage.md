# A member that lost its data left a widened stage

Script: `member_that_lost_its_data_leaves_a_widened_stage`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** The pilot activated the general bundle while it fetched the staged one again.
- **Cause.** Only a staged bundle that was in `active/` made a device skip the general release.
- **Fix.** The floor's release counts too. So the device also skips the general release of a superseded widening, which it took for a revocation if the class had ever had one. A real revocation, or a failed check, still lets it take the general bundle.
- **Test.** The script, and `a_member_that_lost_its_bundle_takes_no_widenings_general_release`.
- **Cost.** It has no bundle until a neighbour gives the staged one, just as without a widening.
