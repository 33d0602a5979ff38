# An altered proposal kept an unlogged release valid

Script: `altered_proposal_keeps_an_unlogged_release`.

- **Found by** a model that tested the fixes to what holders offer.
- **How it showed.** A hash in a carried proposal was swapped. A truck with the new root then activated a release that the log lacks.
- **Cause.** `sign` showed only how many names there were, and `accept` compared only the root's body with its own copy.
- **Fix.** The root's [list of names](../honoured-releases.md) was withdrawn. No release had this bug.
- **Test.** The script.
- **Cost.** The two bugs that the list mended are open again.
