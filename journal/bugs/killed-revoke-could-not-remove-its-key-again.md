# A killed `revoke --remove` failed when it was run again

Script: `killed_revoke_cannot_remove_its_key_again`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** On a rebuilt issuer, the second run put the waiting root in force, and then failed with "the root lists no key".
- **Cause.** It went on to drop the key from the root that had just dropped it.
- **Fix.** The further root drops only the keys that the waiting one did not.
- **Test.** The script.
