# A restart on a read-only disk forgot a revocation

Script: `restart_on_read_only_disk_forgets_a_revocation`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** `--max-age` failed once the truck heard of a revocation, and passed after a restart.
- **Cause.** Nothing can be saved on such a disk, and status took the lack of a record for good news.
- **Fix.** A data directory on a read-only file system is a fault. The file system's own flag decides, so a monitor that sees a healthy device through
  a read-only mount raises no alarm.
- **Cost.** Such a truck fails `--max-age` even while its bundles are the newest.
