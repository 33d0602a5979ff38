# A server without ranges delayed a revocation

Script: `ignored_range_delays_revocation`.

- **Found by** a model that tested mirrors.
- **How it showed.** At 4 kbit/s, four bytes waited 440 s for one file of a routine bundle.
- **Cause.** A new head was looked at only between requests.
- **Fix.** A routine request is dropped once it has kept a new head's urgent work waiting for 6 s.
- **Test.** The script.
- **Cost.** Without ranges, that file starts again. A revocation still waits for the debt that a whole file leaves under `rate`.
