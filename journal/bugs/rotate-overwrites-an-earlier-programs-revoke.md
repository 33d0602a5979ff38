# A rotation overwrote a waiting revocation of 007dd0e

Script: `rotate_overwrites_an_earlier_programs_revoke`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After the upgrade, `rotate` replaced `next-root` in silence.
- **Cause.** That program wrote a plain revocation just as it did a rotation.
- **Fix.** `rotate` refuses to replace a file that has no terms. If that file is accepted it still counts as a rotation, so the refusal advises a new `revoke`.
- **Test.** The script.
- **Cost.** A waiting rotation of that program must be accepted or deleted.
