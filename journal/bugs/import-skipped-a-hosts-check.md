# An import skipped a library host's check

Test: `no_import_passes_a_stopped_hosts_check_until_a_daemon_has_run_without_it`, in `crates/driftcast/tests/embedded.rs`.

- **Found by** a model that read the code.
- **How it showed.** While a program that embeds the daemon was stopped, `device import` activated a bundle that the program's `check_with` rejects.
- **Cause.** An import runs the checks that were saved, and only commands can be saved. Nothing recorded that there was another check.
- **Fix.** The daemon leaves `DATA/hosts-check` while it has such a check. An import into the stopped device is then refused, unless `--config` states which checks to run.
- **Cost.** A parcel for such a device is imported while its program runs.
