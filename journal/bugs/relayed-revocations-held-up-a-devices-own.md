# Relayed revocations held up a device's own release, and spent its reserve

Script: `relayed_classes_hold_up_own_release`, `relayed_revocations_spend_own_reserve`.

- **Found by** a model that tested other fixes. [Fetching them as urgent](relay-fetches-revocation-as-routine.md) had caused it.
- **How it showed.** At 4 kbit/s, a sensor's own revocation of 60 KB missed ten minutes beside three relayed ones of 50 KB. On a spent
  budget, three of 30 KB left nothing for its own.
- **Cause.** Each relayed payload was limited, but not their sum. And all of them could spend the reserve.
- **Fix.** The relayed classes share what may go ahead of the device's own. On a spent budget, one is asked for only if it lacks at most a
  third of the reserve.
- **Test.** The two scripts, which failed before.
- **Cost.** A relay with a spent budget does not fetch a revocation of over a third of its reserve until that refills. Several that come at
  the same moment can still take more than a third together.
- **Still open.** That cost leaves part of the first bug: `spent_relay_leaves_a_large_revocation`. A second reader added that an update of the device's
  own which the budget holds back still limits the relayed classes, so two revocations of 20 KB both wait.
