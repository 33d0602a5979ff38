# An edited catalog has an old bundle signed above its heir

Script: `edited_catalog_signs_old_bundle_above_its_heir`, which is open.

- **Found by** a model that tested other fixes. c62db97 shows it too. The build before 78d62e9 does not.
- **How it showed.** After a restore of the bucket, one unsigned mark in the catalog had the issuer sign an old bundle again, naming its true heir.
  A truck went back to it. `issuer status` exited with 1.
- **Cause.** [An earlier fix](long-loser-kept-winner-out-of-force.md). `History::renewal` names every lower rival that passes for an heir, but proof is
  asked only for the highest. A device that holds a lower one does not take the highest if that lacks an urgent version which the device has.
- **Not tried,** for lack of time. Leave unproven lower rivals unnamed. `renewal` would need the signed statements, and could no longer demand that
  its release may follow every rival.
- **Why that fix was not undone.** The bug that it cured takes only a restore and a slow clock. This one also takes a forger who can write the bucket.
