# A revocation that had won a conflict was not kept

Script: `revocation_signed_again_is_not_kept`.

- **Found by** a model that tested the issuer.
- **How it showed.** After 17 routine releases, `rollback` no longer had the latest revocation.
- **Cause.** The shelf looked for a decision equal to the urgent version, but signing a winner again raises its decision. The outbox had the
  same test. By reading, it found no shortcut, or the loser if the winner had taken over that one's urgent version.
- **Fix.** Both ask `shelf::revocation`, which takes the highest urgent decision that has the urgent version.
- **Test.** The script.
- **Cost.** The loser leaves the shelf like any other version.
