# A floor that was only out of sight, or never kept, stopped all heartbeats

Scripts: `status_without_floor_stops_buckets_heartbeats`, `upgraded_runner_without_floor_stops_heartbeats`,
`status_without_floor_passes_damaged_revocation`.

- **Found by** a model that tested the fixes to the issuer's history.
- **How it showed.** One `issuer status` beside an unmounted floor, or each job of a runner that keeps no floor, recorded a
  restore in the bucket. Without a floor, `status` also passed a damaged revocation.
- **Cause.** Two fixes crossed. One made a missing floor count as a restore with a bucket. The other spared commands that only
  read, but only without a bucket, and skipped the check of payloads along with the writes.
- **Fix.** Commands that only read record no restore with a bucket either, and still hash the payloads. A lost floor counts only
  on a machine that has the heartbeat key.
- **Tried.** Asking whether the floor can be written was rejected: a container's floor can be, and is still lost after each job.
- **Test.** The scripts.
- **Cost.** A snapshot of a bucket and a runner goes unnoticed unless a machine with a later floor reads that bucket.
