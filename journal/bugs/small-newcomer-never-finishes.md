# A small newcomer never finished a compressed class (fixed in part)

Scripts: `small_newcomer_never_finishes` holds, and a Rust test has replaced it. `small_newcomer_never_finishes_larger_xz` still fails.

- **Found by** a model that tested large bundles.
- **How it showed.** A new device with 32 MB received 2.5 MB for an `.xz` of 290 KB that changed every few seconds. It had no
  bundle, and showed 100%.
- **Cause.** A patch inside xz compresses again with the preset's dictionary of 8 MiB, whose hash table takes 16 MiB however small
  the content is. So the device could apply no step, and fetched each new checkpoint from nothing. `progress` described the steps.
- **Fix.** A device that lacks that memory uses a dictionary that just fits the content. That gave the same bytes for all of 18
  inputs, but need not, so the signed hash decides, and after a mismatch the device fetches the whole. The issuer still makes each such
  version a checkpoint, for that case and for earlier devices. `progress` describes a way that fits in memory.
- **Still open.** xz's search tree takes ten times the content, so this ends at about 1 MB of content. Large gzip, zip and zstd
  files are held unwrapped, and gain nothing. A device that cannot patch could finish only by activating a superseded routine
  version, which is forbidden. Only wrapping with the tables and the content on the disk would do, and that was not built.
- **Test.** `the_smallest_device_patches_inside_an_xz_file_...` in `crates/driftcast-core/tests/core/memory.rs`, and
  `a_patch_that_needs_too_much_memory_...` for `progress`. No input was found that gives a mismatch, so that path has no test.
- **Cost.** A small device now spends the time to compress, where it spent airtime.
