# A long root stalled a lossy beam

Script: `long_root_stalls_a_lossy_beam`.

- **Found by** a model that tested the fixes to what holders offer.
- **How it showed.** After a rotation in a fleet with many classes, a listener on a lossy beam waited for the root.
- **Cause.** The list made the root many frames long.
- **Fix.** The root's [list of names](../honoured-releases.md) was withdrawn. No release had this bug.
- **Test.** The script.
- **Cost.** The two bugs that the list mended are open again.
