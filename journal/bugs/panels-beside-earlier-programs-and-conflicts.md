# Where a panel's class is weaker than it looks

**A root that 3f2bd40 proposed (fixed).** This program's `sign` and `accept` put it in force with no warning, and one key then published the
panel's class. Only `issuer status` looked for that. Both commands now refuse it, even for a revocation, since 3f2bd40 takes the narrowed
release key for a delegate's and so keeps it. The test is `earlier_programs_root_is_signed_without_panel`.

**A conflict (open).** An issuer ends a conflict on devices by signing the winner again above the loser, and has no key for that in a
panel's class. So a truck that took a routine rival lacks the revocation until the approvers act. A truck of 3f2bd40 also leaves a
revocation for a rival from a later epoch, in any class, and there too nothing brings it back. `issuer status` fails meanwhile.
The diaries prevent such a rival, unless one is lost or overridden, or two groups of approvers with no common member can each sign.
The test is `panels_conflict_waits_for_approvers`.

Nothing mends it afterwards. The truck's version is above the revocation's, devices never go back, and only the panel can sign a higher one.
So the attempt was to prevent it: a panel's routine release took the lowest free version, which any rival revocation outranks. The script then held.
But two proposals from one state gave two bundles the same version, and approvers who had signed the first refused every later routine one as stale.
It was taken back. A version that follows the clock more slowly would still be below an abandoned revocation's, and be refused likewise.
Having the panel sign a higher repeat in advance would let that repeat outrank the releases that follow it. Neither was built.
