# A list that was made again after a theft hid where a thief's id came from

Script: `remade_list_hides_where_a_thiefs_id_came_from`.

- **Found by** a model that tried [the fix for a stranded list](revocation-on-a-clean-machine-stranded-a-list.md) with an id that the operator's copy lacked.
- **How it showed.** The new key signed the thief's id too. `list init` put that down to another `list init`, and the manual said that the machine had no log.
- **Cause.** Before the revocation, the new machine's daemon had logged the fleet's ids as `restore:fleet`, as any restored issuer does.
- **Fix.** The warning names the fleet and the thief, and points to `list log`. The manual does too.
- **What lost.** Dropping those ids would also clear honest revocations that came after the operator's copy. Only the operator can tell the two apart.
