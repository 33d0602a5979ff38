# After `revoke --overrule`, an old parcel failed to import

- **Found by** a model that read the issuer's code, and then shown on the real programs by the model that fixed it.
- **How it showed.** A fast clock had dated a release ahead, and two more followed. After `revoke --overrule`, `device import` of the first one's parcel exited with 1,
  although it was only old. After a plain `revoke` it exited with 0.
- **Cause.** An overruling is a new decision, and `revocation::carry_over` made its lineage without `postdated`.
- **Fix.** It lists those ancestors, as a publication does.
- **Test.** `a_parcel_that_a_fast_clock_dated_is_only_old_after_an_overruling`.
- **Cost.** Five bytes for each, after a wrong clock.
