# `--overrule` left the thief's bundle in force

Scripts: `overrule_after_revoke_leaves_thief`, `overrule_after_restore_sends_nothing`, `rotation_signs_release_without_files`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a plain `revoke`, it printed "trusted" and put nothing back. After a restore, it signed a release that could not be sent, and exited with 0.
- **Cause.** One function printed the verdicts and another acted. That one wanted the decision to be trusted still, and never looked for its files.
- **Fix.** One function gives each class a fate, which is both printed and carried out. What a revocation signs counts as made here for the next. A plain rotation lists a class whose files are lost.
  The same review found that junk in the bucket stopped `revoke`, and that a false root there spoilt the floor. `revoke` now goes by the floor then,
  and a longer chain is verified before it is merged.
- **Test.** `a_second_revocation_...`, `a_class_whose_files_are_lost_...` and `nothing_that_a_thief_writes_...` in `driftcast-issuer/tests/issuer/thefts`.
- **Cost.** A rotation or revocation reads the payloads of each class that it signs again, and downloads those that are not cached.
