# A new card for the floor lost the bundles at each start

Script: `new_floor_card_loses_bundles_at_each_start`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** Nobody ran `device init` on a blank card. The truck recovered and passed `--max-age`, and had no bundle after a restart.
- **Cause.** A floor that the daemon began in an existing directory was never believed, as that [may be a bare mount
  point](floor-on-a-bare-mount-point.md).
- **Fix.** The top directory of a mounted file system is not one, so a floor there is believed. A mount of a subdirectory, which is how a service or
  container sees a bare mount point, does not count.
- **Cost.** A floor in a subdirectory of a new card needed [another fix](daemons-floor-in-a-new-cards-subdirectory-is-doubted.md).
