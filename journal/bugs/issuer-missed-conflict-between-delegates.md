# The issuer missed a conflict between two delegates

Script: `issuer_misses_conflict_between_delegates`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** One delegate replaced the other's revocation unheard. The issuer had both statements, and reported nothing.
- **Cause.** `awareness` was read only for the log's own release.
- **Fix.** It is read for every head that a gap would hide, in a merge too, and for a release that is heard after the gap.
- **Test.** The script, and `tests/issuer/evidence.rs`.
- **Cost.** An alarm lasts until an operator answers it. See [the account](../evidence-only-grows.md).
