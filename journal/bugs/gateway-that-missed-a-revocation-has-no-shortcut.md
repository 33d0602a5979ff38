# A gateway that had missed a revocation had no shortcut

Script: `gateway_that_missed_a_revocation_has_no_shortcut`, and `gateway_has_no_shortcut_after_rotation`.

- **Found by** a model that worked on what holders offer.
- **How it showed.** A gateway went straight to a routine release. A truck that rejected that never got the revocation before it.
- **Cause.** A device took no statement below its active version, and could not ask for one.
- **Fix.** It now [seeks the statement](../shortcuts-across-rotations.md), and cuts the steps from what it holds.
- **Test.** The script.
- **Cost.** See that page.
