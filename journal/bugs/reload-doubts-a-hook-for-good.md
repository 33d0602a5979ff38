# A reload doubted a hook for good

Script: `reload_doubts_a_hook_for_good`.

- **Found by** a model that tested a device's clients.
- **How it showed.** The disk was full when a hook succeeded. After a later reload, `--max-age` failed until the next version.
- **Cause.** The reload replaced the daemon's records with those on the disk.
- **Fix.** After a reload, each hook that stays saves and reports its record again.
- **Test.** The script.
- **Cost.** Each reload saves each hook's record.
