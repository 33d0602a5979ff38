# A spent beam spent its reserve on a revocation's routine successor

Script: `spent_beam_spends_reserve_on_successor`.

- **Found by** a model that tested the links.
- **How it showed.** At 64 kbit/s with `budget=1MB`, a revocation of 600 bytes and then 200 KB of routine came between passes. The next
  pass spent the reserve on the latter, and the listener got neither.
- **Cause.** A beam chose shortcuts by airtime alone, and never knew of its budget.
- **Fix.** While the budget holds back, no successor is cheap, as on two-way links. The shortcut's share then has no cap, or its checkpoint
  would take the reserve instead. A shortcut whose last payload is missing is not used then, since it would stop a successor that could go.
- **Test.** `a_spent_beam_sends_the_revocation_and_not_its_successor`, which failed without the fix.
- **Cost.** On such a beam a small routine successor now waits for the general bucket, and so does a listener that cannot use the
  shortcut. The simulator's gate was not run.
- **Wrong guess.** The test first expected a gateway with only the revocation's statement to send the successor. Where that is a step in
  the same log, the listener gets the revocation itself.
