# After a kill in an activation, status shows no bundle

Script: `killed_activation_shows_no_bundle`. 0.2.0 has this bug too.

- **Found by** the record of clients under faults.
- **How it shows.** The daemon dies after it has written the floor, and before it has renamed the bundle into `active/`. With no daemon, `device status` says `recovering`, gives no version,
  and names as missing a revocation that both bundles include. It is a false alarm, and the next start ends it.
- **Cause, by reading.** Inspection compares only `active/` with the floor. Recovery also looks at the staged bundle, and finishes the rename.
- **A fix that we took out again.** "Show the bundle that programs read after a killed activation" reported the earlier release, whose bytes are in `active/`. The checker then saw a version go backward.
  A power cut between the rename and its sync leaves the same disk, after programs and status have seen the new bundle. `status_goes_back_after_a_kill_and_a_power_cut` shows that on ext4.
  We first suspected the checker's claim, since status was telling the truth about the file. A second reader wrote that script instead.
- **Not built:** counting the staged bundle as active, as recovery does. Programs still read the old file, so status would call a revocation in force that is not.
- **The fix.** Status keeps `recovering` and gives no version, since the old one can be a step back and the new one is not what programs read. It no longer names a revocation that the file in `active/` includes.
  The script asked for one of the two versions, so it now asks for none. It also checks that a revocation which only the staged bundle has is still named.
