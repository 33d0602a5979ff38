# Four gaps in the heartbeats of a delegated class

A model found the first three while checking a record of real daemons, and the fourth by reading. The Rust tests are in the issuer's `tests/issuer/signers.rs`.

**A rotation let the delegate confirm a revoked bundle** (`delegate_confirms_a_revoked_bundle_after_a_rotation`). The issuer's heartbeat gives a lower bound for each delegated class,
and took it only from releases that the newest root upholds. No rotation signs the issuer's release of such a class again, so the bound vanished. It now stays until the class is published
again, which `issuer status` already asks for, or until the release's defeat is accepted. A truck doubted a lapsed retirement whenever there was any bound, so it now does that only if the bound is another version.

**The issuer's own release was never confirmed** (`issuers_revocation_of_a_delegated_class_is_never_confirmed`). Each signer listed only a bound, and a confirmation needs a bundle's hash.

| Who gives the hash | Result |
|---|---|
| The delegate (not built) | Its word would outlast a revocation of the issuer's key. |
| Nobody: equal bounds are enough (not built) | A restored issuer lists a bound too, and would confirm what it may have replaced. |
| The issuer, as the bound's `content` (not built) | The audit of 0.2.0 takes that for a confirmed release of an unknown class, and reports tampering. |
| **The issuer, in an optional field** | Chosen. It costs 9 bytes for each such class, and 3 for the field. Devices of 0.2.0 skip it, and stay unconfirmed. |

Each delegate must list that very version, since one that has not heard the issuer's release may have a revocation that it lacks. The same reading showed that a delegate which left a class
out of its heartbeat, as after a restore, counted as agreeing with another delegate. Each must now list the class.

**A restored delegate stopped vouching in silence** (`restored_delegate_silently_stops_vouching`). Its heartbeat rightly left out a class in which it may have forgotten a release. Its status
called that class `delegated`, because another key had signed last. It now shows `unknown`, and the warning about the restore names each such class.

**Retired classes could fill a heartbeat.** It has 64 listings, and bounds were added in the order of their names. Leaving out a bound is unsafe only where the issuer signed the release,
since a delegate lists its own. So those come first, the live ones before the retired, and the latest retirements before older ones. With over 64 in all, the oldest of the issuer's own retirements are still left out.
A delegate that has never heard of such a retirement can then confirm the old bundle to a truck that has not either.
