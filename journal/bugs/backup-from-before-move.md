# A backup from before `issuer move` came back as a lone issuer

Script: `backup_from_before_move_splits_issuer`. Of what is still open: `backup_from_before_move_passes_for_thief`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** With the directory and its floor lost, the restored machine published beside the bucket, and the standby
  reported a theft. The revocation did reach the fleet.
- **Cause.** Only `settings.json` and the floor had the bucket's address, and nothing on the air said that there was one. `issuer move` also
  refused a bucket whose log had lines that the machine lacked.
- **Fix.** Heartbeats say that the state is shared. A restored issuer with no bucket that hears one stays in doubt, fails `issuer status`, and refuses
  routine publications. `issuer move` takes it back, with all that it has published, as after an outage.
- **What lost.** Putting the address on the air would need no operator, but a thief of an online key could then send the issuer to a bucket of
  its own. So the script's operator now follows what `issuer status` says. Its verdict is the same.
- **Test.** The script, and the issuer's `tests/moves.rs`.
- **Cost.** Two bytes in each heartbeat of an issuer with a bucket. One that leaves its bucket for good must rotate, or `resume`.
- **What is left.** An urgent publication is never held up, and nor is one that comes before any heartbeat. The others take those for a thief's until the move.
- **Why that has no fix.** Such a backup is exactly what a thief of the backup has. The two differ only in being able to write to the bucket, and
  the backup does not name it. The name could come only from the air, under an online key, since `issuer move` takes no root key. That is the
  design that lost above. `issuer move` and the manual say to back up again.
- **A second reading,** by a model that wrote none of this, agrees. If `issuer move` replaced the keys, the backup could be told from the issuer, but not
  from its thief, and devices would then refuse its revocation. The alarm costs less.
