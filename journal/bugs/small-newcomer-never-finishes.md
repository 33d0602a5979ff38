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
  version, which is forbidden.
- **Tried, and failed: the tables on the disk.** A prototype gave liblzma's allocator a mapping of which only part could be resident, and
  counted the changed pages that had to leave it, oldest first. The tree is walked at random, and each walk rewrites its nodes. For one release
  of a list of ids it wrote back 339 MB for 1.5 MB of content with 15 MB resident, which is what the job has beside its versions. With 18 MB it
  wrote 775 MB for 2 MB, and 8.6 GB for 3 MB. That would wear out the flash, and is slower than the fetch that it saves.
- **Not chosen.** Freeing every other buffer while xz runs would reach about 1.5 MB, and no further: its own tables then take 17 MB.
- **Test.** `the_smallest_device_patches_inside_an_xz_file_...` in `crates/driftcast-core/tests/core/memory.rs`, and
  `a_patch_that_needs_too_much_memory_...` for `progress`. No input was found that gives a mismatch, so that path has no test.
- **Cost.** A small device now spends the time to compress, where it spent airtime.
