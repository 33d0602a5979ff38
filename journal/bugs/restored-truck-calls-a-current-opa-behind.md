# A restored truck called a current OPA behind

Script: `restored_truck_calls_a_current_opa_behind`.

- **Found by** a model that checked a record of a fleet under load.
- **How it shows.** `DATA` is restored, or the daemon is killed just after OPA's fetch and loses its floor. Once the bundle is back, status calls OPA `behind` and `--max-age` fails, although OPA has that very bundle.
  In the record, it ended with OPA's long poll. Release c853730 does the same.
- **Cause.** `DATA/opa/CLASS@seen` still held the earlier `ETag`. OPA's request came while the class had no bundle, and was looked at only when its long poll ended.
- **Fix.** The last such request of each class that has a record is kept in memory. It counts when the class gets a bundle, if it names that one.
- **Not chosen.** Ending the long poll. An OPA that polls by the clock would still be called behind until its next request.
- **Test.** The script, which showed the bug in about half of its runs, and `what_opa_showed_while_a_class_had_no_bundle_...` in `services/api.rs`, which always does.
- **Cost.** One header in memory for each such class.
