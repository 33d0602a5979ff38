# A revocation succeeded while one disk had it

Script: `outage_revocation_succeeds_on_one_disk`.

- **Found by** a model that tested the known issues.
- **How it showed.** A runner with no daemon published without the bucket, exited with 0 and was discarded.
- **Cause.** Success had been [chosen](../outage-revocations.md) so that `publish && export` would go on.
- **Fix.** The release is saved and printed as before. The command exits with 3 unless a neighbour has shown it.
- **Test.** The script, and the program's `departures.rs`.
- **Cost.** Scripts must accept status 3 before they export.
