# A thief used up the fleet's class names

Script: `thief_uses_up_class_names_for_good`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A thief retired 255 made-up names. `revoke` disputed each, the operator retired each as told, and no class could ever
  be added again.
- **Cause.** A name was disputed although a revoked key had only ended it, and every rotation carries the operator's own retirements.
- **Fix.** After a revocation, a class that only the thief signed, and last retired, is no class. `revoke` [names it](thiefs-retirement-hid-his-class.md) if a bundle of it was heard, and
  `issuer status` [warns of it](thiefs-unheard-class-outlived-revoke.md).
- **Test.** `a_revoked_keys_retirements_of_made_up_names_...` in the issuer's `tests/thefts.rs`.
- **Limit.** Each class of which the thief was heard to publish a bundle still takes one of the 256 names for good. A restored issuer cannot tell the
  thief's retirements from its own forgotten ones, and disputes them.
- **Still open.** `thiefs_live_classes_use_up_names` shows the first limit, with five thefts. No fix has been tried.
