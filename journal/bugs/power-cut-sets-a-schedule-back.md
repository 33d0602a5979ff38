# A power cut set a schedule back

Script: `power_cut_sets_a_schedule_back`.

- **Found by** a model that tested schedules.
- **How it showed.** A truck without a hardware clock ran for a minute and lost its power. Its date moved by that minute.
- **Cause.** An undisturbed clock was saved only each half hour.
- **Fix.** The notes are saved every 20 s while a device with neither a hardware clock nor a time service counts towards a date.
- **Test.** The script, and `short_trips_count_towards_the_date_although_each_ends_in_a_power_cut`.
- **Cost.** Such a device writes its notes 4,320 times in a day of waiting, where it wrote them 48 times. A cut still loses up to 21 s.
