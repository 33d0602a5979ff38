# A whole urgent release gave way to one that was only heard of

Scripts: `import_drops_urgent_in_between_release`, `import_ignores_urgent_release_behind_stale_one`,
`urgent_in_hand_dropped_for_stale_one`, `restart_drops_in_between_progress`.

- **Found by** models that tested the device's store and its services.
- **How it showed.** A truck that had once heard the statement of urgent version 2 stayed on version 1, although a stick or a link
  had brought all of urgent version 3. A restart deleted 70% of version 3 in favour of a rejected version 2. A reading of the code
  also showed that a stalled release was refused for a minute, even from a good holder.
- **Cause.** A class has one in-between release, and the order of arrival chose it. A displaced release was forgotten, and a
  replacement had to wait for 3 s, which never pass in an import.
- **Fix.** Displaced releases stay candidates. Each plan first picks the one nearest to done (`state/in_between.rs`), and keeps
  the next best with its symbols. A release that was replaced is taken again once its rival has brought nothing for 9 s.
- **Tried.** At first a start remembered a release twice, so that it was its own reserve and the real one was evicted.
- **Tried next.** The reserve at first refused symbols. In a storm of urgent releases a neighbour then went on sending one that
  the device had just set aside, and `a_newcomer_finishes_however_often_its_class_is_published` failed. The reserve now takes
  symbols, and they can promote it.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`: the first four tests. The storm test in `memory.rs`
  expected the whole second version to be dropped for the first; it now expects the second.
- **Cost.** A relay with several withheld releases can keep the place taken for 3 s in every 9.
