# A revocation of keys that waits for signatures

The rule: nothing weaker takes the place of a waiting revocation unnoticed. The root is refused, or else `issuer status` fails.
A root is weaker if it revokes nothing, keeps a key that was to be removed, or does not overrule where that was asked.
[`roots/waiting.rs`](../crates/driftcast-issuer/src/roots/waiting.rs) has the rule, and replaces and removes the files under the directory's lock.

People carry `next-root` away and copy other files over it, so it cannot be the only record.

| Where else to keep it | Result |
|---|---|
| Its epoch, in the state | That lacks `--remove` and `--overrule`, and cannot tell two revocations of one epoch apart |
| All its terms, in the state | A thief who can write to the bucket could demand terms that stop every revocation |
| A copy in the directory, `waiting-revocation` | Chosen. It costs one file of the size of `next-root`, and can itself be signed and accepted |

A command that is paused just before it removes a file can remove that one late. The other file then still has the revocation.

There is no copy if the disk had no room for it, or if an earlier program proposed the revocation. `next-root` is then the only record, as before.

## Giving one up

It used to take deleting both files, and in a bucket a rotation as well, since only that told the other machines. `issuer abandon` does all three, and changes no key.
We did not make the copy the only record. A full disk has no room for it, and 0.2.0's runbook gives a revocation up by deleting the files, which still works.

### In a bucket

Replicas merge by union, so a withdrawal is an entry of its own. It names the revocation by its epoch and the start of its heartbeat key.

| How a machine knows that it may withdraw one | Result |
|---|---|
| It has the root's new keys | People copy keys to the other machines, which could then rotate past the revocation |
| The state names the machine | A directory that is restored from before the revocation would give it up unasked |
| An empty file in the directory | Chosen. It takes no block, and a restore loses it with the proposal |
