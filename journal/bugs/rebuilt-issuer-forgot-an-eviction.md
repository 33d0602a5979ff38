# A rebuilt issuer forgot an eviction, or made a second master key

Scripts: `rebuilt_issuer_forgets_an_eviction` and `rebuilt_issuer_makes_a_second_master_key`. `restored_bucket_forgets_an_eviction` is open.

- **Found by** a model that followed runbook 8 from a trust file that was older than the first secret.
- **How it showed.** After `rotate --unheard`, `publish --secret` began the secrets afresh. With the old master key an evicted truck could read the release, and without it no truck could.
- **Cause.** The wait for a neighbour reused the test for a forgotten root, which a rotation ends. But `--unheard` vouches only for the roots, and says nothing of evictions.
- **Fix.** Only a neighbour, `issuer resume`, or `evict` with `--keys` or `--all` ends that wait.
- **What is left.** A bucket that is restored to before an eviction is, to a machine that joins it afterwards, the same as one in which the eviction never happened. Only a machine that saw it, or the fleet, can tell.
