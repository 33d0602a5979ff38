# A carrier made a proven line say `rollback`

Script: `carrier_makes_a_proven_line_say_rollback`.

- **Found by** a model that tested earlier leads and fixes.
- **How it showed.** With one byte of an approved proposal changed, the audit listed a new bundle as a rollback.
- **Cause.** The log repeated `Terms::is_rollback`, which nobody signs.
- **Fix.** `submit` refuses a rollback unless a kept release has its bundle. The first attempt logged it as a publication, but `submit --json` would still have said `rollback`.
- **Test.** The script. `restored_issuer_submits_a_new_rollback` shows that an honest proposal passes.
- **Cost.** If the list of kept releases is out of reach, the line says `publication`, while `submit --json` repeats the file's word.
- **What is left.** A carrier can choose either word for a bundle that a kept release has. Both are true of it.
