# Old roots went before a revocation

Script: `old_roots_go_before_a_revocation`.

- **Found by** a model that tested the fixes to beams.
- **How it showed.** After many rotations, a truck with every root missed the ten minutes for a large revocation.
- **Cause.** The chain of roots had the revocation's own claim, and went first if it was cheaper.
- **Fix.** Roots from before the revocation have a weaker claim. It is weaker than that of other bytes on the way, since a long chain would take the margin for loss.
- **Cost.** A newcomer that lacks a long chain waits longer beside a large revocation.
