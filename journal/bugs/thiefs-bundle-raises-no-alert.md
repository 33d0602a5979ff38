# A thief's bundle raised no alert

Script: `thiefs_bundle_raises_no_alert`.

- **Found by** a model that tested what a device tells its programs.
- **How it showed.** `--max-age` failed, while `bundle_current` was 1 and none of the manual's alerts fired.
- **Cause.** The doubt was a note on a `current` class. `--max-age`, the text and the metrics each had their own idea of a fault.
- **Fix.** [`health.rs`](../../crates/driftcast/src/services/api/health.rs) works the faults out once, for `--max-age`,
  the text, the JSON's `faults` and the metric `fault`.
- **What failed.** The first fix also called the class `disputed`. That broke the checker's claim that a class with the newest known version is `current`.
- **Cost.** `--max-age` fails on devices on which it used to pass.
