# A stalled earlier writer took the head back

Script: `stalled_earlier_writer_takes_the_head_back`.

- **Found by** a model that tried to break the fixes to mirrors.
- **How it showed.** A writer of c853730 woke after 30 s under the lock, and replaced a head that had a revocation.
- **Cause.** A writer that [goes on without the lock](paused-writer-blocks-shared-mirror.md) removed only drafts with the new name.
- **Fix.** It then removes every temporary file beside the head. The 20 s start again whenever the head changes.
- **Test.** The script.
- **Cost.** The stalled writer's round fails, and it has to write again.
