# An init that failed late kept its keys

- **Found by** an earlier review, which listed it with no script.
- **How it showed.** With a disk fault after the settings were written, `init` failed, left keys of a root that was never in
  force, and refused to be run again.
- **Cause.** The keys were kept as soon as the settings existed, before the root was committed.
- **Fix.** If the root is certainly not in force, `init` removes the settings, the proposal and its keys, and can be run again.
  Otherwise it says that it kept them, and how to go on.
- **Test.** `an_init_that_fails_keeps_its_keys_only_if_...` in the issuer's `recovery.rs` fails each disk operation in turn.
- **Cost.** None.
