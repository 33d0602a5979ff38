# A rollback past two checkpoints cost the whole bundle

Script: `rollback_costs_whole_bundle`.

- **Found by** models that tested the issuer's bucket and a cluster.
- **How it showed.** After four bad exports, a rollback cost a truck that had room for everything the whole bundle, and not under
  1 KB.
- **Cause.** Devices kept two former checkpoints, and the issuer looked no further back.
- **Fix.** Devices keep 15 while they have room, and the classes share that room from the newest back. The issuer returns to any
  of them for the same bytes, if the way forward costs over 700 bytes.
- **Test.** `a_return_to_any_of_the_last_16_versions_needs_only_its_statement` in `crates/driftcast-lab/tests/patch_log.rs`.
- **Cost.** A device fills more of its cap with former checkpoints, and hashes them every half hour. One that lacks the old
  checkpoint, as earlier releases of the program will, fetches it whole where a forward patch may have been smaller.
