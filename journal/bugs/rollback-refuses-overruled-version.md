# `rollback` refused a version that `--overrule` had gone back to

Script: `rollback_refuses_overruled_version`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The version was in the log, and its bundle on the shelf, but `rollback` said that it had none.
- **Cause.** An overruling release takes the place of the one that it signs again. Only lines that were themselves repeats were looked up in the log.
- **Fix.** Any line of the log finds a kept bundle with its hash.
- **Test.** `a_version_that_was_overruled_to_...` in `driftcast-issuer/tests/issuer/thefts`.
- **Cost.** None.
