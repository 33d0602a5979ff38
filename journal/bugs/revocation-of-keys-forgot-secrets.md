# A revocation of keys made a restored issuer forget its evictions and secret classes

Scripts: `revocation_on_a_clean_machine_forgets_an_eviction`, `revocation_on_a_clean_machine_sends_a_secret_in_clear` and `revocation_after_a_snapshot_forgets_an_eviction`.

- **Found by** a model that followed runbook 4 with a secret class. It also tried each mix of a rebuilt or restored issuer, a rotation or a revocation, and a gateway that is heard before or after it.
- **How it showed.** The issuer heard the fleet's keys, and rightly refused secrets. After `issuer revoke` the refusal was gone. An evicted truck read the next release, and without `--secret` any device did.
  An issuer from a snapshot takes its own eviction for a theft, so its status told the operator to do just that.
- **Cause.** A revoked key's release may be a thief's, so it counted neither as an eviction nor as a sign that its class is secret. Yet it still counted as knowing the class, which then passed for public.
- **Fix.** Keys that cannot be read count, whoever signed them, until the new key has signed that class. A class of which only a revoked key's releases are known needs `--secret` or `--secret=false`.
- **What lost.** Counting such keys for good would let a thief hold up secret revocations by signing more of them. Taking his secret release at its word would make a public class secret for ever.
- **Cost.** If a thief has signed the keys' class, a plain `revoke` needs `issuer evict --all` after it.
- **What is left.** `revoke --overrule` takes the operator's word that the log lacks nothing, and that includes evictions.
- **A second reading** let a thief sign the keys' class, and secret releases of a public, a retired and a new class. After `revoke`, the public class took a revocation at once.
  The retired and new ones took one with `--secret=false`, and a secret class and a secret list after `evict --all`. Each refusal named the command that worked.
