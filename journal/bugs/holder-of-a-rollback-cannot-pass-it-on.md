# The holder of a rollback could not pass it on

Script: `holder_of_a_rollback_cannot_pass_it_on`.

- **Found by** a model that tested links.
- **How it showed.** A truck that had missed a wrong version activated the rollback from its statement alone. Its neighbour asked for
  steps that it had never needed.
- **Cause.** Only an active bundle counted as a way to an equal one. Both trucks had also forgotten the earlier release, since it had
  no payload of its own, so a change to the routes alone could not help.
- **Fix.** The holder keeps that release while it lacks the steps, and offers it as a donor, on two-way links and in parcels. Any known
  release with the same SHA-256 is a route. That serves a new truck too.
- **Test.** The script, and `a_holder_that_needed_no_step_...` in `driftcast-core/tests/core/offers.rs`.
- **Cost.** A node whose steps have stalled checks the signature of a replayed release every 3 s, as one whose checkpoint had stalled did.
