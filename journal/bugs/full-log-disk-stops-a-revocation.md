# A full disk under the log stops a revocation

Script: `full_log_disk_stops_a_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With `2>>FILE` on a full disk, `publish --urgent` exits with 101 before it signs. A halt does so after it has taken effect.
- **Cause.** The `eprintln!` of `terminal.rs` and of `main.rs` is the standard one, which panics on a failed write. Lines of progress use it.
- **Fix.** Every message goes through `terminal::tell`, which ignores a failed write. The daemons' log did so already.
- **Test.** The script.
- **Cost.** Such a message is lost. The exit status still tells of a failure.
