# A rebuilt delegate's job dropped a revocation

Script: `rebuilt_delegates_job_drops_a_revocation`.

- **Found by** a model that tried the known issues on the real programs.
- **How it showed.** A delegate lost its directory and joined again. Its routine job gave a new truck the list from before its revocation.
- **Cause.** The first routine release was refused only if an earlier epoch had listed the key.
- **Fix.** The present epoch counts too. A new directory looks the same whether or not the key has had another.
- **Not chosen.** A note beside the key file would tell a first join from a second, but not for a key that comes out of a vault.
- **Test.** The script.
- **Cost.** A delegate's first release of a class must be urgent, as the manual already said. Fifteen scripts and as many Rust tests began with a
  routine one, and were ported.
