# A thief used up the fleet's class names

Scripts: `thief_uses_up_class_names_for_good`, `thiefs_live_classes_use_up_names`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A thief retired 255 made-up names. `revoke` disputed each, the operator retired each as told, and no class could ever
  be added again.
- **Cause.** A name was disputed although a revoked key had only ended it, and every rotation carries the operator's own retirements.
- **Fix.** After a revocation, a class that only the thief signed, and last retired, is no class. `revoke` [names it](thiefs-retirement-hid-his-class.md) if a bundle of it was heard, and
  `issuer status` [warns of it](thiefs-unheard-class-outlived-revoke.md).
- **Test.** `a_revoked_keys_retirements_of_made_up_names_...` in the issuer's `tests/issuer/thefts`.
- **Second cause.** A class that the thief left live must be retired, and that retirement was carried for good. Five thefts used up the
  names, and the error spoke of 64 classes.
- **Second fix.** While over 192 classes are retired, a rotation leaves behind the oldest retirements of classes in which only a thief signed a
  bundle. The limit on names has an error of its own.
- **Its test.** `a_rotation_frees_the_oldest_names_...` in the issuer's `tests/issuer/thefts`. It caught a panic of the first draft, in a routine
  publication under a freed name.
- **Cost.** A device that was away for all that time keeps such a bundle. If it shows that to the issuer, `issuer status` warns, and the class
  can be retired again. Devices have room for 256 names, so no design carries every retirement.
- **Limit.** A restored issuer cannot tell the thief's retirements from its own forgotten ones, and disputes them.
