# A routine rollback undid a revocation

Script: `routine_rollback_undoes_revocation`.

- **Found by** a model that tested an operator's work.
- **How it showed.** A rollback to the last good version passed over a later revocation, exited with 0 and gave no warning.
- **Cause.** Nothing compared a rollback's target with the class's urgent decisions.
- **Fix.** Such a rollback is refused by [the check before signing](../one-check-before-signing.md). An urgent one may undo the release straight after its target, and what `--undo` names.
- **Test.** The script, and `rollbacks.rs` among the issuer's tests.
- **Cost.** The issuer cannot tell a revocation from an urgent halt, an urgent rollback or a thief's line in the log, so those need naming too.
