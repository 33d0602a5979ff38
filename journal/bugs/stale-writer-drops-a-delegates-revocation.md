# A stale writer dropped a delegate's revocation from the head

Script: `stale_writer_drops_a_delegates_revocation`.

- **Found by** a model that read the known issues and tried each on the real programs.
- **How it shows.** A revocation's statement is deleted from a mirror, and a writer that lacks it starts. The head goes back, and a new truck activates the revoked bundle.
- **Cause.** [The first fix](stale-writer-takes-the-head-back-over-a-deleted-statement.md) kept such an entry only if something signed bore it out. It read "no witness" as "absent".
  The issuer's heartbeat need not know of a delegate's revocation. Routine entries and roots were never kept.
- **Fix.** The burden is the other way round. Every lost entry stays unless it cannot be true, and a lost root stops the writer. Status names the file.
- **Options.**
  - *A checksum on the head,* to tell damage from a deleted file. It was the first plan, and was not built: 0.2.0 writes heads without one, so the old rule would have had to stay beside it, and a forger can compute it.
  - *Use the redundancy that is there.* Chosen. A statement's file is named by its mark and its version. Damage to an entry's class or urgent version leaves that name right, so the statement is read. Damage to
    the mark leaves the versions right, so the release itself surpasses the entry. Damage to the version leaves a file with the same mark. No byte is added to a head.
  - Against an entry that is made up whole, the issuer's later heartbeat remains, and the issuer's own clock for the classes that only it signs.
- **Tests.** The script, which fails on 0.2.0, and `a_stale_writer_takes_neither_...` and `an_entry_that_was_made_up_with_its_name_stops_no_class` in `mirrors/writers.rs`.
- **Cost.** Someone who can write to the mirror can make up a root, or an entry of a delegated class, that outlasts their access. The writer then reports it until a later revocation comes or the head is deleted.
- **What a tester found in the first version,** within minutes:
  - `renamed_statement_takes_the_head_back`. The mark was compared as a prefix, so `NAME.bak` passed for the same statement under another version. The rest of the name must now be another version.
  - `slow_clocked_writer_takes_the_head_back`. Every writer judged "the future" by its own clock. We had written that down as a cost, when it was the bug itself on a gateway with an unset clock.
  - `damaged_head_is_rewritten_from_a_stale_writer`, which 0.2.0 has too. A head that was cut short counted as no head, so a stale writer wrote its own beside an intact revocation.
    A writer without a head now verifies every statement that the mirror lists, and merges those. We had looked at each way to lose a statement, and at none to lose the head.
  - `flipped_bit_takes_the_head_back`, found by a second tester. An entry with a damaged version was rightly dropped, but its statement was not read under its true name.
    Any lost entry now makes the writer merge every statement that the mirror lists.
