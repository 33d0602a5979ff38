# A weaker revocation was copied over a waiting one

Script: `weaker_revoke_is_copied_over_a_waiting_one`.

- **Found by** a model that tested the operator's tools, as a lead.
- **How it showed.** An earlier, plain revocation came back to `next-root` and was accepted. A stolen delegate's key stayed listed, and nothing asked for its removal.
- **Cause.** `next-root` was the only record of the `--remove`. A bucket has only the epoch.
- **Fix.** The machine keeps a copy. See [the design](../waiting-revocations.md).
- **Test.** The script.
- **What failed.** The script's first form overlooked that the root key's note refuses a second root for one epoch. It now deletes the note, as that refusal advises.
- **Cost.** That of the copy.
