# A small device held one bundle of each class in memory

Script: `small_device_holds_every_class_in_memory`.

- **Found by** a model that tested large bundles.
- **How it showed.** With `--memory-mb 32`, catching up on 20 classes of 4 MB took 105 MB.
- **Cause.** Each class left its bundle in memory for the job that makes its checkpoint. Those run one at a time, and nothing
  counted the waiting ones.
- **Fix.** Versions that wait in memory share a quarter of the jobs' memory. Other checkpoints are made from the files. The script
  now sees 43 MB.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`:
  `a_small_device_leaves_few_bundles_in_memory_while_it_waits_to_make_their_checkpoints`.
- **Cost.** A small device may replay steps twice, or fetch a checkpoint that it could have made.
