# A paused daemon hung `publish` and `export` in silence

Scripts: `paused_issuer_daemon_blocks_publish`, `issuer_export_hangs_on_paused_daemon`.

- **Found by** a model that tested links, and one that checked a record under load.
- **How it showed.** Both commands waited for minutes, and said nothing.
- **Cause.** The directory's lock had no limit, and `export` gave the relay 300 s.
- **Fix.** A command says after 2 s that it waits for the lock, and fails after 40 s. `export` first asks the relay for its
  status, and after 10 s writes the issuer's own classes with a warning.
- **Test.** The scripts.
- **Cost.** A publication still cannot commit while the paused process holds the lock.
