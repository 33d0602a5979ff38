# `rotate` exited with 1 after it had changed the keys

Script: `rotate_fails_after_changing_keys`, now replaced by the test below.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After one `revoke`, `rotate --remove` of a delegate exited with 1, with the new root in force. A retry failed with "the root lists no key".
  `issuer status` then called the delegate's key revoked.
- **Cause.** The command failed on any disputed class, as `revoke` does. A class that an earlier revocation or a suspected theft had left disputed did the same.
- **Fix.** Only a revocation fails for that, and a rotation warns. The status says "revoked or removed".
- **Test.** `a_rotation_that_changes_the_keys_succeeds_and_warns_of_a_disputed_class`. The script failed before and holds now.
- **What lost.** Going on trusting a removed delegate's release that the revocation had spared. It could then win a conflict that an operator had settled against it.
- **Cost.** A script that relied on the exit status of `rotate` to find disputes needs `issuer status`.
