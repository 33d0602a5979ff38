# A routine step borrowed a revocation's claim

Script: `routine_step_borrows_a_revocations_claim`.

- **Found by** a model that tested the fixes to beams.
- **How it showed.** A routine step of 90 KB next to a tiny revocation kept another class's revocation of 120 KB back for over ten minutes.
- **Cause.** The claim covered all recent steps of the class.
- **Fix.** Those steps have a weaker claim unless the revocation is at least half of them.
- **Cost.** A truck that lacks the step gets the tiny revocation later. A statement gives the last step's size only up to 128 bytes, so a longer revocation still lends its claim to the steps just before it.
