# A clock that was once fast made every urgent change bulk

Script: `fast_clock_spends_a_quota_for_good`.

- **Found by** a model that tested lists.
- **How it showed.** After one change under a clock that was a year ahead, a service's quota never freed up, and `list log` gave false times.
- **Cause.** A stream's stamps never fall, and the quota and the log took them for times.
- **Fix.** A batch says how far its stamp is ahead of the clock. The quota leaves out a change that is dated over an hour ahead.
- **Cost.** One byte for each batch.
