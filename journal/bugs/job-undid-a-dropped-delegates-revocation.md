# A routine job undid the revocation of a delegate that had been dropped

Script: `job_before_hearing_undoes_delegates_revocation`.

- **Found by** a model that tested other fixes.
- **How it showed.** `rotate --remove` dropped a delegate, a routine job published its class, and then the link to a gateway came up. The gateway gave up
  the delegate's revocation, and `issuer status` exited with 0.
- **Cause.** Any decision under a later root overrules an earlier epoch's urgent version, so the gateway neither kept the revocation nor sent it back.
- **Fix.** After a root drops a delegate of a class, a routine publication of it is refused until some decision is known from that epoch or a later one.
  That binds the issuer, a replacement and any delegate that stays. It follows from the roots and the history, so nothing new is stored, and a class
  that an earlier release took back and has published since is not held up.
- **Not chosen.** Having the issuer's node fetch the lower release would raise an alarm only after the harm, and only if the gateway offered it first.
- **Test.** `no_signers_job_is_the_first_to_publish_a_class_whose_delegate_was_dropped`, and the script. Two tests in `tests/keys.rs` published such a class
  routinely, and now do so urgently.
- **Cost.** One publication with `--urgent` for each such class, also when a delegate only gets a new key. That still overrules what was never heard, as the threat model says.
