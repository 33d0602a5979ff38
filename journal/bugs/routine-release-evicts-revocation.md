# Routine releases deleted a revocation's progress between contacts

Script: `routine_updates_evict_revocations_progress`.

- **Found by** a model that tested the store's fixes. No release had it: it came with the
  [fix for stuck releases](room-kept-by-what-cannot-finish.md).
- **How it showed.** A cap had room for either of two updates. A 1 MB revocation came 400 kB at a time, and each routine
  release of another class in between deleted all of it. It never finished.
- **Cause.** Contested room went by standing alone. After 6 s without a symbol, so in any gap between contacts, an urgent
  claim ranked below a routine one that was flowing.
- **Fix.** A routine claim must fit beside what urgent ones have fetched. Only their symbols are guarded, not the room that
  they have yet to fill, so one that was rejected or only heard of still blocks nothing. The guard ends a day after the
  last symbol.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`:
  `routine_releases_between_contacts_cost_an_urgent_one_none_of_its_progress`, and the one after it for the guard's limits.
- **Cost.** On a cramped device a routine release can be `no-room` behind a half-fetched urgent one that nobody gives. A
  restart or a new symbol begins the day again.
