# A delegate's successor revived a revocation that had been knowingly replaced

Script: `replaced_delegate_revives_settled_revocation`.

- **Found by** a model that tested the day's fixes. The fix of `two_signers_hide_a_revocation` had caused it.
- **How it showed.** After a plain rotation replaced a carried delegate's key, `issuer status` failed with a conflict over the issuer's revocation
  from before the delegation. The first delegate had known and replaced it.
- **Cause.** `note_unheard` judged the revocation anew at each release, by the `heard` of the latest alone. The new delegate had never heard of it.
- **Fix.** It is judged once, by the release that first takes it for replaced. A release from a trust file is now judged too, as it may be that first one.
- **Test.** `a_delegates_successor_revives_no_revocation_...` in the issuer's `tests/forgotten.rs`.
- **Wrong guess.** The test first gave the delegate the revocation as the retired key had signed it, which a delegate ignores. The conflict was then a true one.
- **Cost.** None.
