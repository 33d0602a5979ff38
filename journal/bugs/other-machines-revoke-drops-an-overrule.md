# Another machine's revoke drops a waiting overrule

Script: `other_machines_revoke_drops_an_overrule`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A truck keeps a thief's urgent bundle, and the status of the machine that asked to overrule it has no warning.
- **Cause.** `waiting::is_unmet` compared only the removed keys.
- **Fix.** A proposal that overrules is met only by a revocation that overruled.
- **Test.** The script.
- **Cost.** A revocation that is known only from a trust file counts as plain, so status may ask for one more. 3f2bd40 does not record that a revocation was plain, so one of its own counts as overruling.
