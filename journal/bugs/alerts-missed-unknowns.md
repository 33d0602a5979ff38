# The manual's alerts missed an unknown age and a dead daemon

Script: `unknown_age_raises_no_alert`.

- **Found by** a model that tested the clients.
- **How it showed.** A metric that was left out could raise no alert. `bundle_missing_bytes` was 0 where it was unknown.
- **Cause.** The rules only compared values.
- **Fix.** They also fire on an active bundle with no age, and on a failed scrape. The unknown count is left out.
- **Test.** The script, for the age. promtool checks only the form of the other rule. The count has
  `what_is_missing_of_a_class_...` in `driftcast/tests/services/`.
- **Cost.** None.
