# How a class comes to need several people

**Problem.** In an operator's trial of 3f2bd40, a fleet with a root of 2 of 2 keys still let one CI key put any policy on every truck.
Devices must enforce a remedy, and half of them may run 3f2bd40 for years.

## One threshold signature, or several plain ones

The example `plain_signatures` of ec2032b3, "Measure what several plain signatures would cost on the air", put each further approver's
signature in a field of a real release. A real node then beamed it, and a second counted the shards that it needed. Only that part of the
design was built, with no check on devices. The bundle is a list of 1 MB. These are measured bytes.

| | statement, 20 ids changed | its capsule | in frames of 340 | in frames of 256 | 1 id changed, in frames of 256 |
|---|---|---|---|---|---|
| one key | 193 | 569 | 2 × 295 | 3 × 208 | 1 × 204 |
| **FROST, 2 of 3 or 3 of 5** | 193 | 569 | 2 × 295 | 3 × 208 | 1 × 204 |
| 2 plain signatures | 277, in 2 pieces | 637 | 2 × 329 | 3 × 231 | 2 × 143 |
| 3 plain signatures | 343, in 2 pieces | 703 | 3 × 253 | 3 × 253 | 2 × 176 |
| 5 plain signatures | 490, in 3 pieces | 833 | 3 × 296 | 4 × 227 | 2 × 241 |

A root grows from 292 bytes to 465 for three approvers, and to 534 for five, plus the names of the release key's classes. Plain signatures
would need the same list of people. The rest is counted or reasoned, for `k` of `n`.

| | FROST | plain signatures |
|---|---|---|
| a device of 3f2bd40 | enforces it | skips an optional field and takes one signature, or refuses a critical one and never gets a revocation |
| signature checks on a device | 1 | `k` |
| commands to set up, after each has a key | `3n - 1` | none |
| commands for a release | `k + 2` | `k + 2` |
| times that its file is passed on | `2k` | `k + 1`, or 2 side by side |
| keys in hardware tokens | no | yes |
| a change of approvers | a new key, made by all of them | a new root |

Plain signatures are kinder to people, and two of them still fit the two-frame capsule, with 12% more bytes. The first row
decided. They leave half of the fleet either unprotected or without the class, and no variant mends that. A separate key for old devices
is one key again, and so is a key that is split by Shamir's scheme and joined at the issuer.

## FROST's costs

**Nonces.** A nonce that signs more than once gives a share away.

| The first round's nonce is kept | Why not |
|---|---|
| in a stock that is made in advance, so that approvers sign in one step | A restored backup has used nonces again. The set of signers must also be fixed before anybody is awake. |
| in a file between two commands, with a list of used ones | A restore takes the list back too. |
| nowhere, and derived from the message | Another signer changes their own commitment, and gets a second signature with it. |
| **in the memory of a command that waits** | Chosen. Each approver runs one command, and no file is dangerous. A killed command costs a new round. A snapshot of memory remains unsafe. |

**The key.** A dealer at the root ceremony would take one step, but could keep the key and sign unseen, where a root holder must at least
show a new root. So the key is generated by all approvers, with `frost-ed25519`. That needs private and consistent channels. One file gives both:
each message is signed with all the rounds before it, and secrets are in `crypto_box`'s sealed boxes. Approvers keep no state between rounds.

**Who signed.** The signature does not say, and `k` approvers could forge another's part of it. So each also signs with a personal key, for the log.

## Narrowing the release key

A root of 3f2bd40 can say "these classes" or "all", but not "all but one". So the release key gets a list, and a new class takes a rotation.
Letting only new devices take unlisted classes would have split the fleet. An optional field tells the narrowed key and the panel's from a
delegate's. As delegates they would have lost their heartbeats, their repeats and the overruling of a thief.

The list is handed from root to root, and not worked out anew. Otherwise removing a stolen panel would give its class to the CI key.
A rotation keeps the panel's key, so its releases stay valid, and nobody is woken to sign them again.

## Proposals

Only `submit` can [complete a proposal's signature](sealed-approvals.md). But a hostile proposer has the issuer's key, so the check of staleness
protects nobody from one. Versions do: one is fixed when it is proposed, and an approver refuses one from the future, or below one that they have signed.

A proposal carries payloads and not bundles, so approvers check the very bytes that devices get, and two versions share a checkpoint. A change
to a list of 1 MB made a file of 619 kB, and to one of 99 MB a file of 59 MB, which `approve` read in 539 MB of memory.

## Files that several people change

Every change starts from the file as it is then, under a lock. That lock does not reach another machine, so a signer can also put back
its part of the signature, which is public. Putting back signs nothing, and needs the same commitments.

| After signing, a command that waited | Cost |
|---|---|
| ends at once | In a synced folder, a threshold of three loses a part whenever two commands sign together. |
| waits until it sees the file approved | By mail, the file does not come back, and the command never ends. |
| **watches until the file is approved or 20 s still, and keeps the part in the diary** | Chosen. By mail, the command ends 20 s later. After that, a lost part costs one more command, and no new round. |

| The lock is on | Cost |
|---|---|
| the file itself | Each write replaces the file, a new file has no lock, and any reader can take it. |
| its folder | Tried first. One paused command, or any reader, stopped work on every file there. |
| **an empty file beside it, which only the folder's writers can open** | Chosen. A paused command holds up its own file alone. A killed one leaves the empty file, which the next command takes over and removes. |

An issuer's own `next-root` stays under the lock of its directory, which `issuer rotate` takes too.

## What went wrong

- `issuer status` failed for a panel's class after any rotation, since it took every own release of an earlier epoch for lapsed. The library's tests
  had looked only at the rotation's own report. The script that is now `panels_release_outlasts_new_keys` found it.
- 3f2bd40's `rotate` makes a key for all classes, and nothing in a root that its devices accept can stop that. It needs the root key. The status now
  fails for such a root, and the next one mends it.
