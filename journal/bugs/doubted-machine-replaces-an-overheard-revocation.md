# A machine that has lost its spare replaces an overheard revocation

Script: `doubted_machine_replaces_an_overheard_revocation`.

- **Found by** a model that checked a record of a fleet under load, in which a lost spare happened to come just before an outage.
- **How it shows.** A machine of a bucket loses its spare, and then the bucket. Another revokes, and the first overhears that and revokes with `--without-store`.
  Trucks give up the first revocation, and no status fails. The only sign is a note that the issuer was restored.
- **Cause,** by reading. A machine in doubt takes a release of its own key for one that it has forgotten (`may_be_forgotten` in `replica/hearing.rs`). `publish/overheard.rs` leaves
  a conflict only with a stranger's release, so this one becomes a parent.
- **Fix.** A machine that is without its bucket takes a forgotten release for an overheard one too. Both machines then report the conflict, and the truck fails `--max-age`.
- **Not chosen.** Doing so with the bucket as well. There the log would have another machine's release, so the rule would only cost one more publication after a real restore.
