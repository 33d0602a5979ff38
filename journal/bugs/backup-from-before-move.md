# A backup from before `issuer move` comes back as a lone issuer (open)

Script: `backup_from_before_move_splits_issuer`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With the directory and its floor lost, the restored machine published beside the bucket, and the standby
  reported a theft. The revocation did reach the fleet.
- **Cause.** Only `settings.json` and the floor have the bucket's address, and nothing on the air says that there is one.
- **Tried.** `move` and the manual now ask for a new backup, which is no fix. A fix needs the roots or heartbeats to say that the
  state is shared, which changes the format. `issuer move` to the same bucket merges such a machine back.
