# A rollback undid a silent standby's revocation

Script: `rollback_beside_a_silent_standby`.

- **Found by** a model that tested the [roll call](../roll-call.md).
- **How it showed.** A revoked without the bucket. B, which had the bucket and already named A as silent, rolled back with `--urgent`, and the truck gave the revocation up.
- **Cause.** An urgent rollback was refused only where the machine itself lacked the bucket.
- **Fix.** It calls the roll first, and a standby that does not answer is one more reason for that refusal. The call is made before the transaction, since it changes the catalog, and the
  rollback would otherwise lose every race to itself.
- **Cost.** One more write of the catalog where there are other standbys, and up to 5 s if one is silent.
