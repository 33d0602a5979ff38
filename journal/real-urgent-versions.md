# An urgent version is a real release's own

## The problem

A release has one urgent version, and devices use it for two things. They hurry a release whose urgent version is above what they run, and they refuse
one whose urgent version is below theirs. So an urgent release replaces every earlier revocation, also one that its signer never heard of.

An operator who publishes a file vouches for it. A rollback or a halt only names an old bundle. On a machine that may have missed a revocation, it can
therefore undo one that nobody chose to undo. That machine is one without the bucket, a restored one, or any signer of a delegated class.

0.2.0 tried to give such a rollback both properties, by [making up a low urgent version](old-bundles-give-way.md). Twelve scripts fail because of it:

| What assumed a real version | Scripts | Result |
|---|---|---|
| No two decisions share an urgent version | 3 | [A rollback, or even a routine job, undid a revocation](bugs/rollback-undoes-an-unheard-rollback.md) |
| An urgent command that succeeds replaces what trucks have | 3 | [A thief's bundle](bugs/delegates-rollback-gives-way-to-a-thief.md) or [a forgotten release](bugs/rollback-unheard-replaced-nothing.md) stayed |
| It is the release's own, or above the bad release | 5 | The rollback [was not delivered](bugs/rollback-that-gave-way-was-not-delivered-as-urgent.md), or [not hurried](bugs/rollback-misses-an-earlier-spent-truck.md) |
| It has a line in the log | 1 | [The report invented a revocation](bugs/report-invents-a-revocation-after-a-halt.md) |

## The options

| Option | Verdict |
|---|---|
| Teach each place about made-up versions | At least five such places had been mended already, and testing then found four more. It cannot mend two signers who make up the same number |
| Give a release two numbers, one to hurry and one to refuse | Not built. It changes the order of releases, on which devices of 0.2.0 and the issuer must agree |
| Sign every urgent rollback with its own version, as c853730 did | It [undoes an unheard revocation](bugs/cut-off-rollback-undoes-revocation.md) in silence |
| Sign it as routine, with a warning | The command exits with 0, and a truck with a spent budget keeps the bad bundle |
| Keep the first staged version for halts without the bucket | That version is real, but is no urgent release's own, and it is below a promotion. It needed two fixes of its own, and three excuses in the checker |
| **Refuse, and let the operator choose** | Chosen |

0.2.0 rejected refusing, because a delegate could then never go back urgently. That overlooked that a refusal can have a way past it. The refusal prints the command
as it was typed, in up to two forms:

- **Without `--urgent`.** A routine release undoes no revocation on any device. It is offered only if it would be signed, so not after a restore, nor over a known revocation.
- **With `--unheard`.** The release is then exactly as urgent as a published file. It needs `--undo` for known revocations as before, and it ends a restore's doubt about its class.

`publish --urgent` is untouched, so no revocation is ever held up.

## Two details

- 0.2.0 made no rollback give way once a new root had left no release in force, since that is how an operator overrules old keys. But a plain rotation also leaves none in force after a restore,
  and another signer may have revoked under the new root. The refusal has no such exception. After `revoke` with the bucket, in a class without a delegate, nothing is in doubt, so runbook 5 needs no new flag.
- A panel's class needs no flag, since its approvers vouch for the bundle that they are shown.

## What went, and what stays

The issuer lost the 79 lines that chose the version, and three helpers that only they used. The checker lost the rule that dated a halt by its rollout, and now asks as much of a halt as of a file.
The history explorer rolls back as well as halts. It fails if an urgent version is no urgent release's own, if a machine in doubt goes back urgently unasked, or if one without doubt is refused.

What reads such releases stays, because stored ones are valid and an issuer machine of 0.2.0 still signs them. That is the field `gives_way`, the device's hurry for a low urgent version, the report's two
guesses, and the name that `--undo` gives one. Five scripts keep those tested, with 0.2.0 as the signer.

## Costs

- An urgent rollback in doubt takes a second command, and a job that runs one must choose a form in advance.
- With `--unheard` it can undo a revocation, as an urgent file can.
- The routine form waits for a spent budget, and behind other routine traffic.
