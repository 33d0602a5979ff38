# A dear shortcut used up the budget that the newest release needed

- **Found by** a model that tested the fixes to payloads. It came with [shortcuts](routine-successor-eats-the-reserve.md).
- **How it showed.** A list of 500 KB gained an urgent line, and a routine release replaced it with 190 KB. A new truck fetched both
  from a gateway with `budget=1MB`. The budget ran out, and it had neither.
- **Cause.** A holder offers a shortcut without knowing whether the asker has its checkpoint. The asker held the newest release back
  behind a cheaper shortcut, but never a dearer shortcut behind the newest.
- **Fix.** On a wire it asks for a dearer shortcut only once the newest has gone unanswered, and not while it is making the newest.
  A shared link is unchanged, since there the better payload already takes the air.
- **Test.** The two `a_dear_shortcut_...` tests in `driftcast-core/tests/core/wires/budgets.rs`.
- **Cost.** If the peer has only the dearer shortcut, that starts about 3 s later.
