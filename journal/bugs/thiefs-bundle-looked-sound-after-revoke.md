# After `revoke`, a truck with the thief's bundle reported no problem

- **Found by** a model that followed the runbook for a stolen key, having read only the manual.
- **How it showed.** `revoke` left the thief's classes for the operator to publish. Nine minutes later, a truck with the new root still had the
  thief's bundle, printed no `!` line, and passed `--max-age 1h`. The runbook also said that `revoke` would replace such a bundle.
- **Cause.** The [fix for delegated classes](thiefs-delegated-bundle-was-current.md) assumed that a new root brings a new release of every other
  class. That is false for a class that `revoke` leaves disputed, and for one that the thief made up.
- **Fix.** The issuer's heartbeat leaves such a class out. Once a device has that heartbeat, it notes that the bundle may be a thief's, and fails
  `--max-age`. Nothing changes on any link.
- **Rejected.** The state could be `disputed`, which would also raise an alert for every device. But the issuer raises one already, and the check of
  real daemons holds `current` to its meaning: the device has heard of nothing newer.
- **Tests.** `a_replaced_keys_bundle_is_doubted_once_...` in the core, and `a_theft_fails_status_...` on real daemons.
- **Cost.** After a restored issuer rotates, its devices show the same note until each class is published, as the runbook asks.
- **Limit.** Heartbeats are saved only every ten minutes. After a power cut in that time, the note is absent until the next heartbeat.
