# A mirror had no shortcut across a rotation

Script: `mirror_has_no_shortcut_across_a_rotation`.

- **Found by** a model that tested mirrors.
- **How it showed.** A delegate's revocation was hidden behind 400 kB, after a rotation that kept its key.
- **Cause.** The [same test](rejected-successor-hides-revocation-in-mirror.md) also demanded equal epochs.
- **Fix.** The same. The merge asks only whether the newest root upholds the release.
- **Test.** The script.
- **Cost.** A mirror keeps the shortcut's files after a rotation too.
