# A publication that a full floor refused took effect later

- **Found by** a model that checked a record of requests.
- **How it showed.** With the floor's disk full, `publish` exited with 1, and the release went out once there was room. So did a
  rotation.
- **Cause.** The directory's head is swapped before the floor is written, and nothing looked at the floor's room first.
- **Fix.** Both of the floor's files are written and synced under their temporary names before the head is swapped, with the lock held
  throughout. Only their renames follow the commit.
- **What failed.** The first fix tried a write of that size and removed it. A floor that filled just after that still gave exit status 1 for a
  committed release. That was shown on the real program, with a tmpfs and a sync that `strace` held up.
- **Test.** `a_change_that_a_full_floor_refuses_...` in the issuer's `full_disk.rs`. The program's test of a half-done publication
  filled the floor beforehand, which is now refused. It checks that, and then reaches the same state by putting back the floor's
  old files. `a_change_during_which_the_floor_fills_...` fills it at every operation.
- **Cost.** The floor needs room for two more copies of the state, and not one.
