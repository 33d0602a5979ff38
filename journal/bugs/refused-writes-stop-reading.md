# A machine that could not write the bucket stopped sending what others published

Script: `refused_writes_stop_reading`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After one release made with `--without-store`, a daemon whose writes were refused sent no runner's
  revocation.
- **Cause.** Every read first merged the machine's own release into the bucket, and failed with that write.
- **Fix.** When the merge is refused, the daemon sends what it reads.
- **Test.** The script.
- **Cost.** None.
