# A paused writer blocked a shared mirror

Script: `paused_writer_blocks_shared_mirror`.

- **Found by** a model that tested mirrors.
- **How it showed.** A gateway was paused while it held the folder's lock, and the issuer could not add a revocation.
- **Cause.** Nothing could take the lock over.
- **Fix.** After 20 s a writer goes on without it. That is safe because each writer makes its draft, removes all other drafts, and only then
  compares the head. The paused one finds its draft gone.
- **Test.** The script.
- **Cost.** A writer of c853730 that is paused just before it makes its draft can still put an older head in place when it wakes. The others mend that at their next look.
