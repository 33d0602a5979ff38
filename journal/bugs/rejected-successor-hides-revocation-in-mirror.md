# A rejected successor hid a revocation in a mirror

Script: `rejected_successor_hides_revocation_in_mirror`.

- **Found by** a model that tested mirrors.
- **How it showed.** A truck's check rejected a small routine release. The mirror did not name the revocation before it, so the truck kept
  the revoked bundle.
- **Cause.** The head named a shortcut only if over 5 kB followed it.
- **Fix.** It names the shortcut whenever a writer has it.
- **Test.** The script.
- **Cost.** About 20 bytes of the head for each such class. A writer of c853730 takes the entry out again, so a head that both write changes
  at each heartbeat.
