# A start opened a share for only one of two new revocations

Script: `stopped_beam_opens_one_share_for_two`.

- **Found by** a model that tested the links. Keeping each share from older versions caused it.
- **How it showed.** A spent beam's gateway imported two revocations while it was stopped. It then sent only the later.
- **Cause.** After a start only the highest version counted as news, and its share is closed to lower ones.
- **Fix.** Every version above the last that had a share counts too.
- **Test.** `each_of_two_revocations_...` in `driftcast-core/src/budget.rs`, which has replaced the script.
- **Cost.** None. A link that has never opened a share still counts only the highest.
