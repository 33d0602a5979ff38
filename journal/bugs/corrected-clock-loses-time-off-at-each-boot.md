# A corrected clock lost the time off at each boot

Script: `corrected_clock_loses_time_off_at_each_boot`.

- **Found by** a model that tested schedules.
- **How it showed.** A clock that was an hour fast was set right. Each later boot moved a schedule by the time off, up to an hour.
- **Cause.** The time that a hardware clock carries was limited by the wall clock's advance over the kept time, which stays an hour ahead.
- **Fix.** The kept time is left out of that limit. The time is still carried no further than the wall clock, and no more than the hardware clock counted.
- **Test.** The script, and `a_clock_that_was_once_fast_loses_no_time_at_later_boots`. None of the 82,944 stories of steps and boots is early.
- **Cost.** None.
