# A full disk under the log stops a revocation

Script: `full_log_disk_stops_a_revocation`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** With `2>>FILE` on a full disk, `publish --urgent` exits with 101 before it signs. A halt does so after it has taken effect.
- **Likely cause.** The `eprintln!` of `terminal.rs` and of `main.rs` is the standard one, which panics on a failed write. Lines of progress use it.
