# An old signer turned a revocation into a rotation

Script: `old_signer_turns_revoke_into_rotate`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A root holder signed `next-root` with 007dd0e, and `accept` then signed the thief's bundle with the new key.
- **Cause.** The file said that it revokes in trailing bytes, which that program drops.
- **Fix.** A revocation's file has format 2, which earlier programs refuse. `accept` also prefers the terms in the issuer's own copy.
- **Test.** `a_revocations_file_...` in `driftcast-issuer/tests/issuer/thefts`, and the script.
- **Cost.** Holders must upgrade before they can sign a revocation.
- **Limit.** A revocation that c62db97 proposed, and that 007dd0e signed in place, still reads as a rotation.
