# A rollback misses a spent truck of c853730

Script: `delegates_rollback_misses_an_earlier_spent_truck`.

- **Found by** a model that tested the fix by which [rollbacks give way to older revocations](rollback-undoes-an-older-unheard-revocation.md). It is a stated cost of that fix.
- **How it showed.** A truck of c853730 that has spent its routine budget keeps a delegate's bad routine release after an urgent rollback.
- **Cause.** That program hurries only an urgent version above its active decision.
- **Fix.** Such a version would also be above an unheard revocation, and undo it. One number cannot do both, so the operator chooses: [An urgent version is a real release's own](../real-urgent-versions.md).
- **The script** now has a truck of 0.2.0, the oldest that a fleet may have. Such a truck never had this bug, so the script shows only that it hurries the new rollback.
