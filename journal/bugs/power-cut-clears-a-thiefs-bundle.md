# A power cut cleared a thief's bundle of doubt

Script: `power_cut_clears_a_thiefs_bundle`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** After `issuer revoke`, a truck with the thief's bundle failed `--max-age`. After a kill it passed.
- **Cause.** The doubt rested on the last heartbeat, which was not saved yet. A further root, or news of a routine remedy, ended it too.
- **Fix.** The doubt is part of [the saved record](../what-a-device-has-heard.md), and lasts until the bundle is replaced.
- **Test.** `the_doubt_about_a_thiefs_bundle_...` in `driftcast-core/tests/core/missing_revocations.rs`.
- **Cost.** That of [the saved record](../what-a-device-has-heard.md): a write to the disk for each piece of news.
