# A full disk under the log made a device's commands panic

Script: `full_log_disk_panics_a_devices_commands`.

- **Found by** a model that tested [the fix for standard error](full-log-disk-stops-a-revocation.md).
- **How it showed.** With `>>FILE` on a full disk, `device init`, `import` and `export` did their work and exited with 101. A script could not tell a good import from a failed one.
- **Cause.** They use the standard `println!`, which panics on a failed write. So do `adopt` and `check`.
- **Fix.** The crate's own `println!` ignores that failure.
- **Test.** The script.
- **Cost.** Such a line is lost.
