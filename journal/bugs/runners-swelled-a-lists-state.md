# Each CI job made a list's state longer

Test: `a_state_stays_short_and_exact_however_many_machines_have_written`. The script that showed it takes over a minute, so it was run once against the fix and not kept.

- **Found by** a model that tested lists.
- **How it showed.** After 250 jobs had each joined the bucket and added an id, nginx answered every request to the write API with 502.
- **Cause.** The `ETag` named every stream, at 20 characters each, and a machine that joins has a stream for good.
- **Fix.** A state names the eight latest streams, and has one stamp and one count for all others. The count shows if a batch turns up below that stamp later, and the state is then refused.
- **Left.** The issuer's catalog still grows by about 110 bytes for each such job.
