# An issuer ignored a class that it had taken back unheard

Script: `taken_back_class_is_ignored`.

- **Found by** a model that tested the operator's tools. Its lead about a delegate that was *replaced* before it was heard proved to be the same bug.
- **How it showed.** Only a delegate had published a class. The issuer dropped its key, and then heard its revocation from a gateway. Neither
  `rotate` nor `issuer status` named the class, and a routine publication undid the revocation. After any earlier `revoke`, no alarm followed.
- **Cause.** `hearing::learn_from_fleet` dropped a replaced key's release of an unknown class, so that a thief could not make classes up. It also took
  every key from before a revocation for revoked, even a delegate's that the revocation had kept.
- **Fix.** A delegate can sign only classes that a root names, so its release is recorded. `void::is_revoked` spares a key that the last revocation
  kept. A rotation lists each class whose delegate it silences, and any class that was ever delegated can be retired.
- **Test.** Three at the end of the issuer's `tests/keys.rs`. The script, and a variant that replaces the delegate, failed before and hold now.
- **Left.** A publication that came before the issuer had heard the delegate: see `job-undid-a-dropped-delegates-revocation.md`.
- **Cost.** `issuer status` fails for such a class until it is published or retired, also on another delegate that hears of it.
