# An old bundle that was made urgent went before a new revocation

Script: `old_bundle_made_urgent_goes_before_a_new_revocation`.

- **Found by** a model that read the fixes to beams.
- **How it showed.** A bundle of 100 KB that was three days old was published again with `--urgent`. Another class then had an urgent 110 KB,
  which a truck still lacked after ten minutes at 4 kbit/s.
- **Cause.** [An earlier fix](bundle-made-urgent-stays-backlog-on-a-beam.md) had a repeat keep `recent_bytes` at any age. So the beam took it that
  most trucks lacked both bundles, and sent the smaller first.
- **Fix.** A repeat keeps that figure only until its bundle is two hours old. That alone would put an older bundle behind routine news again, which
  `old_bundle_made_urgent_waits_behind_routine_news` guards against. So the beam guesses that some trucks need it, as it does for a rollback past an unknown version.
- **Not built.** A limit of half an hour, as for steps, would let a second `--urgent` take the rank from a revocation that is still news.
- **Cost.** A guess takes nothing from another class's revocation. Beside one, the old bundle is backlog, as in c853730. That is a known issue.
  A guess would otherwise also go before a fountain that carries the other revocations.
