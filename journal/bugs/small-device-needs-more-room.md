# A small device needed more room than is stated

Scripts: `small_device_needs_more_room_than_stated` holds, and a Rust test has replaced it.
`small_device_lacks_room_after_a_large_step` is its second form.

- **Found by** a model that tested large bundles.
- **How it showed.** A device with 32 MB and a cap of 3.4 times a 10 MB list was `no-room` for a checkpoint and one step.
- **Cause.** It expanded the checkpoint into a scratch file, which lay beside the old bundle, the checkpoint and the new bundle.
- **Fix.** The route makes a second claim, without that file, which gets room if the first does not. The steps then read the
  checkpoint as it is expanded. Each read of a chain of steps goes through its base once, forwards, and the bundle is read 3 MiB at a
  time, so a shuffled bundle costs one expansion for each 3 MiB at worst.
- **Large steps.** The decoder's window of 8 MiB is held beside the decoded steps. With over about 1.3 MB of steps after the checkpoint that passed 20 MB, and the device needed the
  scratch file as before. But the sum counted things that are never held together, and held two things twice. Each 3 MiB now goes from the chain to the disk without a second buffer, the steps'
  second copy goes once they are decoded, and the window counts during decoding only after a script that reads the base. That makes room for about 2.8 MB of steps of a list of ids (computed).
  The script holds with 15, 30, 40, 50 and 60% of the list changed, and the four variants peaked under 20 MB beside the program's file.
- **What remains.** The issuer allows about 3.2 MB of such steps (computed), so a narrow band may still need the scratch file. No input was found in it.
- **Tried, and undone.** In 00f73ba the issuer moved the checkpoint before that could happen. A small device cannot make the new one, so after a
  revocation that changed 30% of a 10 MB list it had no parcel to give (`moved_checkpoint_leaves_small_truck_nothing_to_give`). That is worse.
- **Not chosen.** Removing the checkpoint once it is expanded would lose it in a crash, and leave nothing for newcomers. A
  compressed scratch file is too large for a bundle that compresses little.
- **Test.** `the_smallest_device_needs_no_more_room_than_any_other_...` in `crates/driftcast-core/tests/core/memory.rs`, and
  `a_chain_with_thousands_of_close_literal_runs_...` in `patch/tests.rs`.
- **Cost.** Without the room, the checkpoint is expanded twice, and up to twice more for each small step. One step of writing a shuffled
  bundle can hold the disk's lane for a whole expansion.
