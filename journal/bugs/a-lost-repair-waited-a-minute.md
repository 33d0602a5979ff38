# A lost repair waited a minute

Test: `a_push_that_answers_a_keepalive_is_repeated_as_soon_as_any_other`.

**Symptom.** A gateway with a million trucks was restarted without its rows, just as a revocation came. After 110 s, 111 trucks still lacked it.

**Cause.** This is worked out from the code and the count, and not from a trace of those trucks. Each truck came back with its next keepalive, within 50 s, and was sent the push once. Repeats belonged to the push and not to the row,
and by then came only 32, 64 and 124 s after the revocation, as calls. The truck's next keepalive drew nothing, since the gateway believed once that a push was still on its way.
So a truck that came back after 32 s, lost its push and lost the call at 64 s, waited until 124 s. With 2% loss that is 36% × 2% × 2% of a million, or 144.

**Fix.** Each row has [its own tries](../pushes-from-a-chronicle.md), which start afresh whenever its guest is heard. A lost push is repeated after a second.
