# A moment of full disk barred a relayed revocation

Script: `moment_of_full_disk_bars_a_relayed_revocation`, `moment_of_full_disk_bars_a_staged_bundle` and `moment_of_full_disk_bars_a_pilots_general_revocation`.

- **Found by** a model that checked a record of requests against the promises.
- **How it showed.** A truck got a revocation after 609 s, though its gateway's disk was full for a second.
- **Cause.** An evicted payload is barred for ten minutes, and only those of an active release came back early.
- **Fix.** Those of every release that the device carries come back once its own work is done. What is fetched early for a date keeps its own rule, since two such payloads that both borrowed room could evict each other for ever.
- **Test.** The three scripts.
- **Cost.** On a disk that stays tight, a relayed payload is fetched again after each update of the device's own.
- **Left.** The bar still holds while the update that took the room is under way, for up to ten minutes.
