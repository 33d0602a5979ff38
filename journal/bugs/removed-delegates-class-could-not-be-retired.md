# A removed delegate's class could not be retired

Script: `removed_delegates_class_cannot_be_retired`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** `revoke --overrule --remove` sent the operator to the delegate that it had dropped, and `retire` knew no such class.
- **Cause.** The advice went by the old root alone, and the issuer had never heard a release of the class.
- **Fix.** An overruling disputes each class that loses its last delegate, and notes that devices may hold it.
- **Test.** `an_overruling_that_removes_a_delegate_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Limit.** Without `--overrule`, a class that was never heard must be published before it can be retired.
