# Where a panel's class is weaker than it looks

**A root that 3f2bd40 proposed (fixed).** This program's `sign` and `accept` put it in force with no warning, and one key then published the
panel's class. Only `issuer status` looked for that. Both commands now refuse it, even for a revocation, since 3f2bd40 takes the narrowed
release key for a delegate's and so keeps it. The test is `earlier_programs_root_is_signed_without_panel`.

**A conflict (prevented).** An issuer ends a conflict on devices by signing the winner again above the loser, and has no key for that in a
panel's class. So a truck that took a routine rival lacks the revocation until the approvers act. A truck of 3f2bd40 also leaves a
revocation for a rival from a later epoch, in any class, and there too nothing brings it back. `issuer status` fails meanwhile.
The diaries prevent such a rival, unless one is lost or overridden, or two groups of approvers with no common member can each sign.

Nothing mends it afterwards. The truck's version is above the revocation's, devices never go back, and only the panel can sign a higher one.
So the attempt was to prevent it: a panel's routine release took the lowest free version, which any rival revocation outranks. The script then held.
But two proposals from one state gave two bundles the same version, and approvers who had signed the first refused every later routine one as stale.
It was taken back. A version that follows the clock more slowly would still be below an abandoned revocation's, and be refused likewise.
Having the panel sign a higher repeat in advance would let that repeat outrank the releases that follow it. Neither was built.

What was built closes the two ordinary ways to such a rival. `panel init` refuses a threshold of half or less, so any two groups of signers share a member. `panel join` begins the diary, so a missing one
was lost, and its approver then signs a class's routine releases only after an urgent one. No revocation is ever refused for that. The test is `panels_conflict_waits_for_approvers`, whose approvers
now lose their diaries and must refuse the routine rival.

A rival can still come from a diary that is put back from a backup, which looks like one that is complete. So it can from `--abandon`, from a key whose medium is read-only, which warns, and from
a panel of 0.2.0 with a low threshold. A truck that hears both sides fails `--max-age`, and `issuer status` fails too.

**A second reading,** by a model that wrote none of this, agrees about the diary. An approver is offline, and has only the proposal and the diary. Both are the same if the revocation was never made, and the panel must sign in that run.
It takes a proposer that lacks the revocation too, and a restored diary at every approver who signs both. Afterwards only a higher version can move the truck, and only the panel can sign one.
