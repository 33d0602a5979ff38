# An outage gave two bundles one version

Script: `two_releases_one_version`.

- **Found by** a model that tested the issuer.
- **How it showed.** A cut-off machine and a runner chose the same number, by a slow clock or in the same centisecond.
- **Cause.** Nothing in a version depended on who chose it.
- **Fix.** What goes through a bucket has even counters. A cut-off machine has one of 32 odd lanes, by a hash of its name.
- **Test.** `tests/conflicts.rs`.
- **Cost.** `--without-store` exits up to 0.64 s later. One pair of machines in 32 shares a lane, and may still collide if both are cut off. So may a copy of an issuer that has no bucket.
