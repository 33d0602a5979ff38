# A beam took a slow delegate's new revocation for an old one

Script: `slow_delegates_revocation_is_not_urgent_on_a_beam`.

- **Found by** a model that checked a record under load.
- **How it showed.** A delegate's hardware clock was kept in local time, 7 hours slow. A beam with a spent budget had not sent its
  revocation after ten minutes.
- **Cause.** A beam ages a release by the issuer's heartbeat, and after 6 hours it is no longer urgent traffic.
- **Fix.** A delegate's release is younger by as much as that delegate's last heartbeat was behind the issuer's when it came.
- **Not built.** Counting from when the beam first heard of a release. Every old revocation would then be new on a new gateway, and bury a
  true one.
- **Test.** The script, which failed before.
- **What the fix broke.** A stopped delegate's old heartbeat passed for a slow clock, and its old revocations crowded the beam
  (`old_delegate_heartbeat_buries_revocation`). Now only a heartbeat that keeps pace with an earlier one counts.
- **Cost.** Heartbeats that are replayed at their pace make a delegate's releases look younger until a new one comes. A delegate that runs no daemon
  sends none, and so needs a right clock.
