# Old bundles give way

This was the design of 0.2.0. [Real urgent versions](real-urgent-versions.md) replaced it, and that entry says why.

A truck refuses a release whose urgent version is below its own, and hurries one whose urgent version is above its active decision.
One number does both jobs. 0.2.0 chooses it for a halt or a rollback by a machine that may lack a decision: one without the
bucket, one that was restored, or a signer of a delegated class.

| Urgent version | Unheard revocations that stand | Hurried for | Used for |
|---|---|---|---|
| Its own | None | Every truck | A file, a panel's release, a rollback over revoked keys, and any complete history |
| The last known decision, plus 1 | Those after that decision | The holders of every known decision | Nothing, since it [undid older revocations](bugs/rollback-undoes-an-older-unheard-revocation.md) |
| The first staged version | Those since the rollout began | Trucks from before the rollout | A halt |
| The last known urgent version, plus 1 | Those after that version | The holders of every known decision, if they run a release after c853730 | A rollback, and a halt in a delegated class |
| The lowest of a revoking root's epoch | Those under that root or a later one | Every truck from before that root | The issuer's rollback, if its `revoke` spared no other signer. For [a delegate's](bugs/delegates-rollback-gives-way-to-a-thief.md) it was undone |

Refusing was the other option. A delegate could then never halt or roll back urgently.

## Costs

- Such a line is not marked urgent in the log. It ends neither the doubt after a restore nor a conflict's alarm.
- A version plus 1 has no line. `--undo` takes the version of the line that claimed it, but `fleet report` may give it a row.
- The date of such a version takes about eight bytes of each release, until the next urgent one.
- A pilot that lacks the general bundle fetches it as routine traffic after such a halt.
- A rollback still replaces an unheard revocation whose version is at most the last known urgent one plus 1.
