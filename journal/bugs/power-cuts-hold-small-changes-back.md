# A run of kills held small changes back with most of a budget left

Script: `power_cuts_hold_small_changes_back`.

- **Found by** a model that checked a fleet of two releases under random kills and upgrades.
- **How it showed.** After 17 kills in a row, a truck with 830 kB of 1 MB left did not hear of a change of a few bytes, and showed `current`.
- **Cause.** Each kill forfeits 1% of the budget from the general bucket. Once that is empty the truck holds back, and its gateway tells it of
  no routine release. `Meter::follow_changes` makes an advance only for a change that the node knows of, so none is made.
- **Fix.** A budget's file says whether it was saved ahead of the spending, which shows a crash. A start that then holds back makes one advance, of just enough to stop
  holding back. It makes none while a long payload of its own is lacking, which would only take it.
- **Option that lost.** An advance whenever the link holds back would let other traffic use up the day's room.
- **Test.** The script.
- **Cost.** Each such start can carry about 9 kB more, out of the room that the last 24 hours leave. So the cap stays.
