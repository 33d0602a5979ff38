# A rollback in an outage said that a kept version was gone

- **Found by** a tester, as a lead, and then shown on the real program.
- **How it showed.** On a machine with no daemon, `rollback --without-store` to a runner's version said that the issuer had no such bundle.
  Each refusal listed the other refused version as kept.
- **Cause.** A machine caches only what it has published or sent. The error did not tell a missing copy from a missing version.
- **Fix.** The error names the cause and the ways on, and the manual says which versions work. A machine whose daemon had run throughout
  could roll back to all 16, before the change too.
- **What lost.** Fetching every kept version ahead of time could take 256 MB a class, on a line that revocations need.
- **Test.** `a_rollback_in_an_outage_says_...` in the issuer's `losses.rs`.
- **Cost.** None.
