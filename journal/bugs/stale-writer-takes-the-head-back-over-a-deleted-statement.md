# A stale writer took the head back over a deleted statement

Script: `stale_writer_takes_the_head_back_over_a_deleted_statement`.

- **Found by** a model that checked a record of a fleet under load.
- **How it shows.** A revocation's statement is deleted from a mirror, and a writer that lacks it starts before another has put it back. The head goes back to the revoked release, and a new truck activates that.
  It lasts until a writer has the revocation.
- **Cause.** `Stored::read` kept an entry whose statement could not be read, and dropped one whose file was missing or damaged.
- **Fix.** The writer first takes the statement from the head's copy. Otherwise the class keeps its entries until a writer has a release that is as urgent, and status names the file.
  Something signed must bear the entry out. The issuer's heartbeat decides if it is later than the entry. If not, some release must be later.
- **Not chosen.** Keeping every such entry. A head has no signature or checksum, so one damaged version could stop a class's revocations for good.
  Going by the heartbeat alone leaves the minute until the next one.
- **Test.** The script, and `a_writer_that_lacks_a_deleted_revocation_...` and `an_entry_that_nobody_signed_stops_no_class` in `mirrors/writers.rs`.
- **Cost.** Until a writer has that revocation or a later one, the class gets no other release from the mirror, and no file is removed.
- **What is left.** An entry with no signed witness looks just like a damaged head, and is dropped. That is a delegate's revocation that the issuer has not heard of,
  or the newest release of all, if it is over 1,200 bytes and no heartbeat has followed it. A lost routine release is still dropped.
  [A later fix](stale-writer-drops-a-delegates-revocation.md) ended all three, and removed the witness.
