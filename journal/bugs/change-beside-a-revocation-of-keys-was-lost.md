# A list's change was lost beside a revocation of keys

Script: `change_beside_a_revocation_of_keys_is_lost`.

- **Found by** a model that tested lists.
- **How it showed.** One machine revoked the keys while another took changes. Of 55 ids that got a 200, the list lacked 20 once the second machine was wiped.
- **Cause.** A revocation voids the bucket's objects, and the revoking machine copied them only before its commit. The writer learned of it some seconds later.
- **Fix.** A writer reads the catalog after each upload, and does not count an object whose key is revoked. The revoking machine reads the old keys' objects once more after its commit. If it is killed between those two steps, the changes of that moment are only on their writer.
- **Cost.** One more request to the bucket for each group of changes.
