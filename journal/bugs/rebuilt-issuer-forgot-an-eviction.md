# A rebuilt issuer forgot an eviction, or made a second master key

Scripts: `rebuilt_issuer_forgets_an_eviction` and `rebuilt_issuer_makes_a_second_master_key`. `restored_bucket_forgets_an_eviction` is open.

- **Found by** a model that followed runbook 8 from a trust file that was older than the first secret.
- **How it showed.** After `rotate --unheard`, `publish --secret` began the secrets afresh. With the old master key an evicted truck could read the release, and without it no truck could.
- **Cause.** The wait for a neighbour reused the test for a forgotten root, which a rotation ends. But `--unheard` vouches only for the roots, and says nothing of evictions.
- **Fix.** Only a neighbour, `issuer resume`, or `evict` with `--keys` or `--all` ends that wait.
- **What is left.** A bucket that is restored to before an eviction is, to a machine that joins it afterwards, the same as one in which the eviction never happened. Only a machine that saw it, or the fleet, can tell.

## A second reading

A model that wrote none of this restored a real S3 server's disk, and let each of five machines publish first: a secret file, a class that had been made secret since, and an id of a secret list.

| The machine | Result |
|---|---|
| Had evicted, or had looked at the bucket since | It signed the keys again, and nothing leaked |
| Joined with a trust file from after the eviction | It refused to sign all three |
| Joined with an older trust file | All three leaked |
| Had joined before the backup, and had not looked since | All three leaked |

The proof holds, since the last two machines read the same bytes in both runs, and a job must be able to publish in the run without an eviction. But it was stated too narrowly: the machine need not be new.
It also needs every file of that machine to be older than the eviction. So a runner that is given the newest `trust.json` after each eviction is safe.
