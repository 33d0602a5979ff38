# The bucket's return erased a conflict with a delegate

- **Found by** a model that tested the issuer's history.
- **How it showed.** A conflict that was seen in an outage vanished once another machine had written to the bucket.
- **Cause.** That of [a daemon's start](restart-hid-conflict-with-delegate.md).
- **Fix.** See [the account](../evidence-only-grows.md).
- **Test.** `a_conflict_that_was_seen_in_an_outage_outlasts_...` in `tests/issuer/evidence.rs`.
- **Cost.** An alarm lasts until an operator answers it. See [the account](../evidence-only-grows.md).
