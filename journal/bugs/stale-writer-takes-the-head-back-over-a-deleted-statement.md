# A stale writer takes the head back over a deleted statement

Script: `stale_writer_takes_the_head_back_over_a_deleted_statement`.

- **Found by** a model that checked a record of a fleet under load.
- **How it shows.** A revocation's statement is deleted from a mirror, and a writer that lacks it starts before another has put it back. The head goes back to the revoked release, and a new truck activates that.
  It lasts until a writer has the revocation.
- **Likely cause.** `Stored::read` in `mirror/stored.rs` puts an entry in `unread`, which keeps its class as it is, only if reading fails. It drops one whose file is missing or false.
  A writer that was running has the statement in `verified`, and is not affected.
