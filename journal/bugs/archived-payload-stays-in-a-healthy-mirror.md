# An archived or damaged file stayed in a healthy mirror

Scripts: `archived_payload_stays_in_a_healthy_mirror` and `large_mirror_keeps_an_older_revocation_damaged`.

- **Found by** a model that tried other systems' field reports.
- **How it showed.** S3 listed a payload and answered 403 for it. The writer was refused ten times, and `issuer status` exited with 0.
- **Cause.** A failed read was taken to show nothing.
- **Fix.** [The file is written again, and named in status until it can be read](../mirror-writers.md#reading-back).
- **Tests.** The scripts, and those in `mirror/scrub/tests.rs`.
