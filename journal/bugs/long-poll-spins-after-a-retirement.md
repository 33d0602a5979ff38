# A long poll spun after a retirement

Script: `long_poll_spins_after_a_retirement`.

- **Found by** a model that tested the fixes to devices.
- **How it showed.** A client that kept its ETag got each 404 at once.
- **Cause.** A removal counted as news for every poll that named a bundle.
- **Fix.** A poll that comes after the removal waits a second. It cannot wait its whole time, since the removal may have fallen between two polls.
- **Test.** The script.
- **Cost.** Such a client asks once a second, and may learn of a removal a second later.
