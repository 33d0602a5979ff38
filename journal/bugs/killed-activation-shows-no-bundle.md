# After a kill in an activation, status shows no bundle

Script: `killed_activation_shows_no_bundle`. This bug is open, and 0.2.0 has it too.

- **Found by** the record of clients under faults.
- **How it shows.** The daemon dies after it has written the floor, and before it has renamed the bundle into `active/`. With no daemon, `device status` says `recovering`, gives no version,
  and names as missing a revocation that both bundles include. It is a false alarm, and the next start ends it.
- **Cause, by reading.** Inspection compares only `active/` with the floor. Recovery also looks at the staged bundle, and finishes the rename.
- **To try.** Let inspection count a sound staged bundle, as recovery does.
