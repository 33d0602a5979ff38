# A hardware clock that was not set lowered ages

Script: `unset_hardware_clock_lowers_ages`.

- **Found by** a model that tested clocks.
- **How it showed.** Both clocks were 2 h slow, and the wall clock alone was set. After 2.5 h off, a class counted as confirmed half an hour ago.
- **Cause.** The boot undid the step, and the wall clock measured the time off.
- **Fix.** [The hardware clock measures it](unread-hardware-clock-hides-time-off.md).
- **Test.** The script, and `time_off_that_only_the_hardware_clock_counted_is_kept`.
- **Cost.** As for that bug.
