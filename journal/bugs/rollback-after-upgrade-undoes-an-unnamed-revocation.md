# A rollback after an upgrade undid an unnamed revocation

Script: `rollback_after_upgrade_undoes_an_unnamed_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `--undo` named one revocation of 007dd0e, and the truck lost two.
- **Cause.** The check asked only the marks, and format 2 kept one of each class.
- **Fix.** It also asks the log for urgent lines that no mark covers.
- **Test.** The script.
- **Cost.** A rollback reads the log once more.
