# An old shortcut took the beam from a new revocation

Script: `old_shortcut_delays_new_revocation`.

- **Found by** a model that tested the fixes to floors and beams. [A beam's shortcuts](routine-successor-takes-the-beam.md) caused it.
- **How it showed.** Beside a five-hour-old shortcut of 75 KB, no truck had another class's revocation of 80 KB after 600 s. It had taken 280.
- **Cause.** Floors are granted cheapest first, and the shortcut's came before the revocation's, which then had none.
- **Fix.** After half an hour, whoever lacks a shortcut is a straggler, and gives way to a new revocation.
- **Test.** `an_old_shortcut_gives_way_to_a_new_revocation` in `driftcast-core/tests/core/beams.rs`.
- **Cost.** Such a shortcut waits for up to half an hour after each new revocation. In its own first half hour it still competes with one.
