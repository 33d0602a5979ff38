# A restore went unnoticed if only the trust file had the newest root

- **Found by** a model that read the code.
- **How it showed.** The bucket was set back to before a rotation, and the machine lost its floor. It did not count as restored.
- **Cause.** A lost floor counts only on a machine with the heartbeat key, and that was judged before the trust file's roots were read.
- **Fix.** The trust file is read first.
- **Test.** `a_lost_floor_counts_as_a_restore_...` in the issuer's `tests/conflicts.rs`.
