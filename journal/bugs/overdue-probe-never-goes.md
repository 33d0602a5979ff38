# An overdue probe never goes while a liar keeps the windows shut

Open. `driftcast-lab explore --seed 5261` shows it.

- **Found by** the explorer.
- **How it shows.** A liar fills nine tenths of a 71 kbit/s radio with genuine symbols that do not decode. The only holder probes once, and
  leaves the next 1,000 requests unanswered.
- **Cause,** from reading. An overdue probe waits for a window until four rounds after it was due. `Tenure::poll` takes that wait as a
  reason to draw its time again, which begins another four rounds.
- **Test.** `liars_keep_a_release_from_a_small_fleet` in `driftcast-lab/tests/open_bugs.rs`. It also has seed 5274, with three liars at
  4 kbit/s, which was not traced.
