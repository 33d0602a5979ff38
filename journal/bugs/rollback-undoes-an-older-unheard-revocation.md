# A rollback undoes an unheard revocation from before the bad release

Script: `rollback_undoes_an_older_unheard_revocation`.

- **Found by** the model that made rollbacks give way, by reading.
- **How it showed.** A truck with the issuer's revocation took the old bundle of a delegate that never heard of it.
- **Cause.** To be urgent to the holders of the bad release, [the rollback's urgent version](../old-bundles-give-way.md) was put above that
  release, and so above the revocation too.
- **Fix.** The urgent version is just above the last known urgent one, as for a halt in a delegated class. Devices
  [already hurry that](cut-off-halt-is-routine-for-promoted-truck.md). Beams and fountains would take so low a version for an old
  revocation, so the release has the field `gives_way`, and `ReleaseBody::urgent_at` dates it for both.
- **Test.** The script, `delegates_rollback_reaches_a_spent_truck`, and `tests/issuer/rollbacks.rs`.
- **A changed test.** One there demanded an urgent version above the bad routine release, which is this bug's cause. It now demands what devices and beams need to hurry.
- **Cost.** Two bytes. To devices and beams of c853730 and earlier, such a rollback of a routine release is routine traffic. A routine release that follows it has no
  priority on a beam. A link with a budget keeps a share of its reserve for newer revocations, which such a rollback may not get. Nor does a radio
  show its capsule to passers-by unasked.
