# After a restore, a thief's new class raised no alarm

Script: `thiefs_new_class_raises_no_alarm_after_restore`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** A gateway activated a class that the issuer never published, and `issuer status` passed.
- **Cause.** The release passed for a forgotten one, and with no second decision in its class there was no conflict.
- **Fix.** A class that first turns up after the issuer has published again is a conflict, until the log has a decision of it.
- **Test.** `a_class_that_turns_up_...` in the issuer's `tests/issuer/thefts`, and the script.
- **Cost.** A class that was truly forgotten, and is heard that late, fails `issuer status` too.
- **Limit.** One that is heard before the first publication gets only the warning that the issuer was restored.
