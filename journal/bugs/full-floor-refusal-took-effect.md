# A publication that a full floor refused took effect later

- **Found by** a model that checked a record of requests.
- **How it showed.** With the floor's disk full, `publish` exited with 1, and the release went out once there was room. So did a
  rotation.
- **Cause.** The directory's head is swapped before the floor is written, and nothing looked at the floor's room first.
- **Fix.** A publication and a new root try a write of that size in the floor before they commit. A floor that fills between the
  two still gives exit status 1 and "may have been saved", as a bucket does whose reply is lost.
- **Test.** `a_change_that_a_full_floor_refuses_...` in the issuer's `full_disk.rs`. The program's test of a half-done publication
  filled the floor beforehand, which is now refused. It checks that, and then reaches the same state by putting back the floor's
  old files.
- **Cost.** One unsynced write for each publication without a bucket. The floor needs 8 KiB more room.
