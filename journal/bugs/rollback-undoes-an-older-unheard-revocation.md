# A rollback undoes an unheard revocation from before the bad release

Script: `rollback_undoes_an_older_unheard_revocation`. This bug is open.

- **Found by** the model that made rollbacks give way, by reading.
- **How it shows.** A truck with the issuer's revocation takes the old bundle of a delegate that never heard of it.
- **Cause.** To be urgent to the holders of the bad release, [the rollback's urgent version](../old-bundles-give-way.md) must be above that
  release, and so above the revocation too.
- **Why it is open.** A lower one would make every such rollback routine traffic. Devices would need another sign of urgency, as for
  [a halt](cut-off-halt-is-routine-for-promoted-truck.md). That has not been tried.
