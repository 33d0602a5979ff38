# The issuer signed a schedule that a delegate had cancelled

Script: `issuer_signs_schedule_that_delegate_cancelled`.

- **Found by** a model that tested rollouts.
- **How it showed.** On the date, `issuer export` signed the bundle for everyone, above the delegate's revocation, which had gone by parcel.
- **Cause.** The doubts that withhold a date's release left out other signers.
- **Fix.** In a class that has a delegate, neither signer signs on the date unasked. Signing under the schedule's own decision was rejected, since its version would still be above the revocation's.
- **Test.** The script.
- **Cost.** In such a class, devices of 3f2bd40 wait for `issuer promote`.
