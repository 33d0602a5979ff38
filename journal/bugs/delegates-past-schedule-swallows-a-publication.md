# A delegated class's schedule never ended

Script: `delegates_past_schedule_swallows_a_publication`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** Long after the date, publishing the former bundle succeeded and signed nothing, and the next schedule was refused.
- **Cause.** Two fixes met. [Nobody signs such a schedule unasked](issuer-signs-schedule-that-delegate-cancelled.md), and
  [a schedule stands until it is signed](job-cancels-a-schedule-after-its-date.md).
- **Fix.** In a class that has a delegate, a publication after the date takes the scheduled bundle for the general one. A new rollout
  promotes it in the same statement, so a dry run or a refusal signs nothing.
- **Test.** The script, and `delegates_next_schedule_follows_a_past_one`.
- **Cost.** A job that publishes the former file after the date takes the fleet back, as it does in other classes once the date is signed.
- **Left over.** [A parcel from after the date had nothing signed since then](delegates-parcel-after-the-date-leaves-a-truck-waiting.md).
  Signing the release unasked would bring back the worse bug.
