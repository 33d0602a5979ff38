# An unsubmitted proposal became active

Script: `unsubmitted_proposal_becomes_active`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** Somebody with no key wrote an approved proposal out as a parcel, and trucks activated it.
- **Cause.** The file had the panel's whole signature, which is all that a device asks for. So had the last approver's diary.
- **Fix.** Each approver [seals their part](../sealed-approvals.md) to the issuer's keys, and `submit` joins the parts.
- **Test.** The script looks only for a whole signature. `sealed_approvals_beside_the_earlier_program` shows that the file has no open part either,
  and tries six mixes with c853730. `protected_keys_open_sealed_approvals` tries a token and a passphrase. `approvers/sealing.rs` has the carrier's edits.
- **Wrong guess.** That no present key would do, since none works both in a token and after a rotation. A key that is derived from a signature does.
- **Cost.** After a rotation, only the machine that made a proposal can submit it. A file that c853730 wrote needs `approve --unsealed`.
  [The design](../sealed-approvals.md#costs) lists the rest.
- **A weak test.** The script took the head's last 64 bytes for the signature, so once fields followed those, it held even with `--unsealed`. It now looks for the signature anywhere.
