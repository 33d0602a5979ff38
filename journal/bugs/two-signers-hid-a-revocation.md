# Two signers of one class hid each other's revocation

Script: `two_signers_hide_a_revocation`.

- **Found by** an earlier model, by reading. A model that fixed the bugs of theft wrote the script.
- **How it showed.** The issuer revoked in a delegated class. The delegate, whose releases are carried, made a routine and an urgent release.
  The truck gave up the revocation, and no status named a conflict.
- **Cause.** The issuer missed the routine release, and a gap is taken to hide every lower version. Only a signer's first release had a blind spot.
- **Wrong guess.** The first script gave the delegate a daemon. That heard the revocation from the truck, and reported the conflict itself.
- **Fix.** Each release of a delegated class states the highest decision that its signer had heard from others. A signer whose own
  revocation is above that lets no gap hide it.
- **Rejected.** A blind spot in every urgent release. A release has room for eight, so they would crowd out those of a restore.
- **Test.** `two_signers_of_a_class_cannot_hide_...` in the issuer's `tests/forgotten.rs`, and the script.
- **Cost.** 3 to 9 bytes in each release of a delegated class.
- **Limit.** Both signers need this release. Three have [a bug of their own](third-signer-hid-a-revocation.md).
