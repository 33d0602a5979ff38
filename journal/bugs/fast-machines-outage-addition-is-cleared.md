# An addition that a fast machine signs in an outage can be cleared

Script: `fast_machines_outage_addition_is_cleared`. The bug is open.

- **Found by** looking for [the upkeep's mistake](upkeep-replaced-an-overheard-addition.md) elsewhere.
- **How it shows.** A machine without the bucket signs an urgent addition, and its clock is ahead by more than the time until another machine's next one. If that other signer has not read the first one's file,
  devices go from listed to clear. A runner never reads it, and a daemon takes up to a second. The id is listed again once the first machine has the bucket.
- **Cause.** The later release would lose to the one that is dated ahead, so it replaces that by name. Its version vector then says that it knew of the addition.

| Fix that was not built | Why not |
|---|---|
| Leave an overheard parent out of the vector, as a base does | It is probably the right fix. But a later release must then put it in, or devices could never call an id clear again, and nothing yet signs one for that |
| Sign nothing until the file is read | A thief who withholds a payload could stop every revocation |
| Date the release after the other | Devices would take it to be younger than it is |
