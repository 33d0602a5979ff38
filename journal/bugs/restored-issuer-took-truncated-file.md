# A rebuilt issuer published a truncated file

Script: `restored_issuer_publishes_truncated_file`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A truck kept 1 of its 5,000 revocations.
- **Cause.** The guard compared the file only with the log's own release, which a rebuilt issuer and a new delegate lack.
- **Fix.** It compares with the release that the class holds, wherever that was signed. A suspected thief's does not count, so it cannot hold up the
  operator.
- **Test.** The script.
- **Cost.** The guard also refuses a rebuilt issuer's first publication, if that is much smaller.
