# A restored truck calls a current OPA behind

Script: `restored_truck_calls_a_current_opa_behind`.

- **Found by** a model that checked a record of a fleet under load.
- **How it shows.** `DATA` is restored, or the daemon is killed just after OPA's fetch and loses its floor. Once the bundle is back, status calls OPA `behind` and `--max-age` fails, although OPA has that very bundle.
  In the record, it ended with OPA's long poll. Release c853730 does the same.
- **Likely cause.** `DATA/opa/CLASS@seen` still holds the earlier `ETag`. OPA's request comes while the class has no bundle and is held, and the `ETag` that it names is not noted when that bundle becomes active.
