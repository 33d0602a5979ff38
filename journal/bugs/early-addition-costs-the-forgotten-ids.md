# An early addition costs a restored issuer the ids that it has forgotten

Script: `early_addition_costs_a_restored_issuer_the_forgotten_ids`. Devices no longer give a wrong answer by it, but the ids can still need adding again.

- **Found by** the record of lists, in a run whose restored issuer was cut off for its first second.
- **How it shows.** The only issuer is put back from a backup, and takes an urgent addition before it has heard the fleet. Devices replace their urgent file with the new one, and rightly cannot tell of any other id.
  But their exports now lack the urgent additions that were made since the backup and the last base. After `list resume`, they called those ids clear.
- **Cause.** The issuer takes forgotten ids from the payloads that its relay has fetched. A device reports the release that it gave up, but a relay fetches nothing below its newest release.
  The issuer also read only the payloads of its relay's newest releases, so it missed those that came a moment before its own release. `list resume` then gave up the unread release without a word.
- **Fix.** The issuer now also reads its relay's cache. With a truck that is in reach when the daemon starts, that got the id back in 3 of 3 runs, where 3 of 3 had lost it. It depends on a race, so no script keeps it.
  And `list resume` refuses while the urgent file is one that may have displaced a forgotten one, until the operator gives `--overrule`. Devices cannot tell meanwhile. It may refuse although the ids have come back.
- **What helps too.** An export that is saved before the restored issuer signs anything has the ids. The manual now asks for that, and the record's operator does it.

| Fix that was not built | Why not |
|---|---|
| The relay fetches the release that a device gave up | It is the right fix, but devices keep those payloads only until they need the room, and no request names a release below the newest |
| A restored issuer signs nothing until it has heard the fleet | A revocation could then wait for good, as on a beam |
| `list resume` refuses only while a forgotten release is unread | The issuer's next urgent release replaces that one, and its statement is then dropped |
