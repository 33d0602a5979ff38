# A truck's first poll took an expired certificate

- **Found by** the test `a_certificate_that_has_expired_or_has_another_root_is_refused`, after the fixes to budgets. No release has it.
- **How it showed.** A truck read a mirror whose certificate had expired ten days before its fleet was made.
- **Cause.** TLS got the issuer's signed time as a side effect of asking what the budget had left. The poll now asked that in another way.
- **Fix.** Every question to the node brings the time along.
- **Wrong guess.** We first blamed the busy machine, since the test failed by waiting.
- **Cost.** One more look at the node's newest heartbeat for each question.
