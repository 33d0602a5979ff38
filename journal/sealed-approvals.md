# How a proposal waits for `submit`

**Problem.** An approved proposal held the panel's whole signature, so whoever carried the file could deliver it. Devices of 3f2bd40 must
still take a panel's revocation. The options are reasoned, and not measured.

| Option | Why not |
|---|---|
| Devices demand a second signature | Older devices do not, and stored releases lack it. It adds 64 bytes on the air. |
| The issuer holds a share that every signature needs | Every panel needs a new key, and a lost issuer stops it. The issuer would have to hold a nonce from proposing to submitting. |
| Only `submit` adds up the parts | Anybody can add them up. |
| The last approver seals the sum | With three approvers, two sign at once in copies of their own, and neither is last. |
| Parts are sealed to a key that is made for the proposal | Only that machine can submit. |
| **Each part is sealed to the root's release keys, and to a stand-in** | Chosen. Devices see the same signature as before. |

The sealed boxes are those that already hold shares. `submit` opens them, and FROST's own `aggregate_custom` joins and checks the parts.
Nonces are made and used as before.

## The stand-in

A key in a token cannot open a box, and a rotation removes the old release key. So `--propose` makes a *stand-in*: a key whose seed is the hash
of a signature by the release key, which is never shown. The release key vouches for it, so a carrier cannot put in another.

| `submit` runs | It opens the parts with |
|---|---|
| on any machine that has a release key or a delegate's key in a file | that key |
| on any machine that has the proposer's token | the stand-in, made again |
| on the proposing machine, after a rotation, or with a token that never signs twice alike | the stand-in that it kept in `ISSUER/stand-ins` |
| on another machine after a rotation, or with a token if the proposer had no key | nothing. It says so, and the operator proposes again there. |

None of these needs the bucket or the spare.

## Earlier programs

The new fields follow the old ones, where c853730 does not look. So it reads a new proposal, and its open part joins a sealed one. It drops the
fields when it writes the file, and so could a carrier. `approve` therefore refuses a file without them, unless it has `--unsealed`.
That was 0.2.0. Since [its support ended](older-programs.md), there is no `--unsealed`, and a file with an open part or without those fields is refused as it is read.

## Costs

- A part takes about 150 bytes for each key that it is sealed to. Nothing changes on the air.
- Approvers no longer check each other's parts. A wrong one shows at `submit`, which cannot say whose it is.
- `--propose` needs the PIN if the release key is in a token, and asks for a passphrase at a terminal.
- Whoever has the file and also a release key, a delegate's key or a kept stand-in can still deliver it.
