# Half of a routine statement blocked a revocation

Script: `half_sent_statement_blocks_revocation`.

- **Found by** a model that tested radios.
- **How it showed.** A gateway whose general bucket ran out between two frames of a statement sent nothing for 600 s.
- **Cause.** A link sent one statement at a time, and the rest of that one was not urgent.
- **Fix.** A pressing statement passes one that the budget has stopped.
- **Test.** `half_of_a_routine_statement_...` in `driftcast-core/tests/core/wires/budgets.rs`.
- **What failed.** Letting the two kinds always interleave worked too, but changed every run on a radio, and took one seed of
  `sleepy-sensors` over its ceiling.
- **Cost.** None.
