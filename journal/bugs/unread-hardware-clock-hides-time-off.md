# A hardware clock that the boot did not read hid the time off

Script: `unread_hardware_clock_hides_time_off`.

- **Found by** a model that tested clocks.
- **How it showed.** After ten hours off, the wall clock resumed from a saved time while the hardware clock was right. `--max-age 1h` passed.
- **Cause.** Any hardware clock within a day counted as having timed the boot, but the wall clock did the measuring.
- **Fix.** The hardware clock's lead is always saved with the clock, under the key that schedules used. The daemon reads it after a step, each minute and
  as it stops. If that clock has counted 2 s or more beyond the device's time, the kept time follows it.
- **Test.** The script, and `time_off_that_only_the_hardware_clock_counted_is_kept`.
- **Cost.** A slow hardware clock that is set after the daemon stops looks the same. Ages are then too high by that step, until two heartbeats keep pace
  with the wall clock or a time service runs. A gain of a year is taken for such a setting. The notes grow by up to 20 bytes.
- **Not chosen.** Calling the time unknown: only a step forward ends that, so a right wall clock could stay unknown for good.
- **Limits.** Heartbeats that are replayed at their pace, as late as the wall clock is slow, take the added time away. The first boot after an
  upgrade has no saved lead.
