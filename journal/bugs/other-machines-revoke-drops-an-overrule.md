# Another machine's revoke drops a waiting overrule

Script: `other_machines_revoke_drops_an_overrule`. This bug is open.

- **Found by** a model that tested the operator's tools.
- **How it shows.** A truck keeps a thief's urgent bundle, and the status of the machine that asked to overrule it has no warning.
- **Likely cause.** `waiting::is_unmet` compares only the removed keys. It does not ask whether a revocation since has overruled.
