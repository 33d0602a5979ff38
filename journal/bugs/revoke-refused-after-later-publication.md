# A later publication made `revoke` refuse

Script: `revoke_refused_after_later_publication`.

- **Found by** the promise checker, which failed in 3 of 14 runs with a bucket.
- **How it showed.** A class was published between `revoke --dry-run` and `revoke --trust VERSION`. The keys did not change, so a
  thief who kept publishing could hold off the revocation.
- **Cause.** `propose` failed if a `--trust` named no class's last decision.
- **Fix.** Such a `--trust` trusts nothing. The keys change, and the class is left disputed.
- **Test.** `a_publication_after_the_operator_looked_...` in `driftcast-issuer/tests/issuer/thefts`.
- **Cost.** A mistyped `--trust` now spends an epoch.
