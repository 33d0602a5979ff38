# The alarm for a theft was missed, ended early, or never ended

Scripts: `theft_unseen_after_any_restore`, `delegate_in_bucket_hides_theft`, `delegates_releases_end_theft_alarm`,
`false_theft_never_clears`, `rebuilt_delegate_cries_theft`.

- **Found by** a model that tested the operator's tools, and one that tested the issuer.
- **How it showed.** A theft went unreported after any restore, or if a delegate in the bucket heard it first. A delegate's later releases ended the alarm. An honest
  release that a standby or a rebuilt delegate heard raised it for good.
- **Cause.** The alarm was only a label on a mark in the history, which drops old marks. The label went by the keys of the machine that heard the release, and by
  whether there had ever been a restore.
- **Fix.** Suspicions are a set of their own in the state, checked against the whole log and the newest root. A key that a rotation made after every restore
  has no excuse. A delegate in the issuer's bucket judges as the issuer does. A delegate notes when it joined, and excuses what is dated before.
- **Test.** The five tests from `a_key_from_after_a_restore_...` on, in `driftcast-issuer/tests/issuer/thefts`.
- **Cost.** A new field in the state. While a suspicion stands, `issuer status` reads the log's pages.
