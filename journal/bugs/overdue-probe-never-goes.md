# An overdue probe never went while a liar kept the windows shut

Seeds: `driftcast-lab explore --seed 5261`, and 5274.

- **Found by** the explorer.
- **How it showed.** A liar filled nine tenths of a 71 kbit/s radio with genuine symbols that do not decode. The only holder probed once, and
  left the next 1,000 requests unanswered.
- **Cause.** An overdue probe waits for a window until four rounds after it was due. `Tenure::poll` took that wait as a
  reason to draw its time again, which began another four rounds.
- **Fix.** It draws its time again only twice, and then goes.
- **What failed.** With no second draw, `distracted` took 2.3 s of its 2 on one seed, and `big-yard` 37 of its 35. With eight, seed 5274 still failed.
- **Test.** `an_overdue_probe_goes_...` in `driftcast-lab/tests/explored.rs`. Seed 5274, with three liars at 4 kbit/s, passes with this fix too,
  but was not traced.
- **Cost.** Beside such a liar, each overdue probe takes a little air outside the windows. On seed 2, `platoon` went from 17.2 to 18.3 s
  and `big-yard` from 34.3 to 35.9, so each ceiling rose by 1 s.
