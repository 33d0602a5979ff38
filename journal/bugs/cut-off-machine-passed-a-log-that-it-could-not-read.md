# A cut-off machine passed a log that it could not read whole

Script: `cut_off_machine_without_a_page_misses_a_removed_line`.

- **Found by** a model that tested the fixes to the audit.
- **How it showed.** With a line and a page removed, `issuer log --without-store` warned and exited with 0.
- **Cause.** A page that may be in the bucket excuses missing lines, and the command took "no alarm" for success.
- **Fix.** It prints the lines that it has, and fails because the log is not whole, as it already did when a read of the bucket failed.
  `issuer status` still only warns. Raising the alarm of tampering would be false on a runner that never had the page.
- **Test.** The script.
- **Cost.** During an outage, `issuer log` exits with 1 on a machine that lacks a page.
