# A truck ignored a revocation below its routine release

Script: `truck_ignores_revocation_below_routine_release`.

- **Found by** a model that tested the issuer.
- **How it showed.** A truck took a routine release whose signer had missed a revocation, and was then handed the revocation. The import and
  `--max-age` both succeeded.
- **Cause.** The revocation was kept only as a rival for the issuer. Status and `import` took any higher decision to include it.
- **Fix.** A rival feeds [the saved record](../what-a-device-has-heard.md). A revocation is missing until `ReleaseBody::keeps_urgent` holds for the
  active release, which is also the rule of the floor and of `import`.
- **Test.** `it_counts_when_it_comes_after_a_higher_routine_release` in `driftcast-core/tests/core/missing_revocations.rs`.
- **Cost.** Only an urgent publication ends this alarm.
