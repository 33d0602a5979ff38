# A unit that only relays a class fetched a large routine release, and not the revocation before it

Script: `relay_skips_revocation_behind_large_successor`.

- **Found by** a model that checked a record under load.
- **How it showed.** A revocation of 800 bytes and a routine 2 MB were published while the unit was off. Its gateway held both. On 4 kbit/s
  the unit fetched only the 2 MB, and the truck behind it waited for about two hours.
- **Cause.** A holder offers a shortcut only to an urgent request, and the unit [made none](relay-fetches-revocation-as-routine.md). Nor did it
  [take an in-between release](relay-takes-no-overtaken-revocation.md).
- **Fix.** Those two. A unit with shorter work of its own asks urgently for only the first 4 KB of the successor, which draws the shortcut.
- **Test.** `mere_relays::it_goes_ahead_of_the_large_routine_release_that_followed_it`, which failed without the fix. The script now ends in 7 s.
- **Cost.** Up to 4 KB of each such payload go ahead of the unit's own routine updates.
