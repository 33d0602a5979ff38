# An issuer that was rebuilt from an old trust file heeded a revoked key

Script: `rebuild_from_old_trust_file_heeds_revoked_key`.

- **Found by** a model that tried the known issues on the real programs.
- **How it showed.** A thief made up classes, and `issuer status` advised publishing them.
- **Cause.** Only a trust file says which roots were revocations, and this issuer had the later roots from a gateway.
- **Fix.** The state lists the roots that it has only overheard. A class that only a key from before one of them has signed is a leftover, and gets a
  warning.
- **What failed.** Doubting every rotation that the log lacks also doubted those that the trust file shows to be plain.
- **Test.** The script.
- **Cost.** The state has one more list.
