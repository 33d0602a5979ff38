# A shortcut shared a wire with the release that had replaced it

Script: `shortcut_shares_a_wire_with_its_successor`.

- **Found by** a model that tested other fixes. [Shortcuts on every wire](slow-udp-path-gets-no-shortcut.md) had brought it to more links.
- **How it showed.** At 4 kbit/s, a revocation of 100 KB that takes 290 s alone took 626 s behind a routine release of 215 KB, and over 720
  s behind 400 KB.
- **Cause.** The asker held its request for the successor back only on a spent budget. Otherwise its peer sent both at once.
- **Fix.** On a wire, the successor is asked for once the cheaper shortcut is whole, or has gone unanswered.
- **Wrong first fix.** Waiting only while the shortcut was flowing. An asker is quiet during a transfer, so the first request went on being
  served.
- **Test.** `a_cheaper_shortcut_has_the_wire_to_itself_and_its_successor_follows`, which failed before. The script takes five minutes, and
  was not kept.
- **What the fix broke.** A shortcut that trickled in over a slow link kept the truck from asking a fast one for the successor
  (`trickling_shortcut_mutes_fast_wire`). Each wire now goes by its own peer's answers.
- **Cost.** Where the class travels whole, the newest release comes later by the time that the shortcut takes, which is less than its own.
