# A long poll was not held if its `wait` was spelt another way

- **Scripts:** None.
- **Found by:** A model that tested the clients.
- **How it showed:** `Prefer: Wait=2`, `wait = 2` and `wait="2"` were answered at once, so such a client would spin.
- **Cause:** Only the exact text `wait=` was looked for.
- **Fix:** The name may have any case, and the value spaces and quotes.
- **Test:** In `crates/driftcast/src/services/api/bundles.rs`.
- **Cost:** None.
