# An export left out a bundle that had arrived

- **Found by** CI, in which `moment_of_full_disk_bars_a_staged_bundle` failed now and then. A model that checked a record of requests had seen it once before, and could not repeat it.
- **How it showed.** A pilot got a staged bundle from a gateway by link. That gateway's `device export` then exited with 0, and the parcel lacked the bundle. It showed in 26 of 190 runs, and in none of 100 after the fix.
- **Cause.** The gateway had every symbol in memory, and passed them on. A full disk had refused the file, and the next try was two seconds away. An export lists only stored payloads.
- **Wrong guess.** That the payload was still barred after its eviction. That was a second bug with [the same symptom](moment-of-full-disk-bars-a-relayed-revocation.md).
- **Fix.** The daemon's export waits while a payload that it would carry needs only the node's own jobs. The command warns of a staged bundle that the file still lacks. It does not fail, since a newer release that has not all arrived does not fail it either.
- **Test.** `export_leaves_out_a_bundle_that_has_arrived`.
- **Cost.** On a disk that stays full, an export takes 10 s longer.
