# A restored issuer missed a theft in a delegated or a retired class

Script: `thiefs_delegated_class_unseen_after_restore`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A restored issuer had published its own classes again. A thief with its key then published a delegated class, devices
  activated that, and `issuer status` exited 0. A retired class that the thief revived did the same.
- **Cause.** Nobody publishes such a class again, so each release of it passed for a forgotten one. Only a new class counted as late.
- **Fix.** Any release that turns up once the operator has published another class is a conflict, until its own class is published.
- **Test.** `a_restored_issuers_key_in_a_delegated_...` in the issuer's `tests/issuer/thefts`.
- **Cost.** A release that really was forgotten is such a conflict too.
- **Limit.** Before the first publication after a restore, the only sign is the warning that the issuer was restored.
