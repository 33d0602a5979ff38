# A lock that a paused process cannot keep

A process that is stopped while it holds the issuer's lock must not block a revocation, and must not write over one when it wakes.
Only the last option was built.

| Option | A revocation waits | Why not |
|---|---|---|
| name the holder in the error | 40 s, and then for the operator | it is still blocked |
| resume or kill the holder | seconds | fails for a frozen container, and overrides whoever paused it |
| take the lock, and have the holder check before each rename | 5 s | it can be paused between the check and the rename |
| the same, and the new holder removes the old one's drafts | 5 s | chosen |

We had thought that a rename cannot be made conditional. It is conditional on its source, so removing the draft cancels it.
The old holder then leaves what a killed one would, and on waking it has only lost a race.

A thread renews the lease, so a slow disk does not make holders take it from each other for ever. Safety rests on no clock.
Each holder shares the directory's own lock, which earlier programs take exclusively, so the two kinds still exclude each other.
