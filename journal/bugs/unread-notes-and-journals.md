# Notes and journals that a start could not read were forgotten

- **Scripts:** `unread_notes_cost_confirmations` and `new_symbols_hide_an_unread_journal`, which the Rust tests replace
- **Found by:** A model that fixed the store, as a cost of [an earlier fix](long-read-errors-at-a-start.md).
- **How it showed:** After 15 s of read errors at a start, a truck had lost its confirmations, or all but the newest symbols of a transfer.
- **Cause:** Unread notes counted as missing, and were written over. A journal stopped being set aside with the first addition to it.
- **Fix:** Both stay set aside until they can be read. Notes are renamed before newer ones are written, and are merged later: the higher
  heartbeat stands. A journal is replayed into the payload that is being collected, up to where this run began to add to it.
- **What failed:** Holding back new notes until the old were read was dropped unbuilt, since a bad sector would then lose newer facts.
- **Test:** `notes_that_cannot_be_read_at_a_start_give_their_confirmations_later`, `notes_that_are_read_late_do_not_displace_a_newer_heartbeat`
  and `a_journal_that_cannot_be_read_at_a_start_counts_later_...`.
- **Cost:** Up to eight files of unread notes stay in the cache, until they are read or their room is needed. The clock in them is not used,
  since the spare beside the floor has it. An unread journal is still written afresh if an addition to it fails.
