# Secret classes

## The problem

Anyone in range could read every bundle, which ruled out lists of drivers and cards. A user who encrypted the file first lost the patches: one added card cost 18,096 bytes, against 13.
Relays must stay keyless, nothing public may help to test a guess, and a stolen truck must be cut off without a registry. [evicting-devices.md](evicting-devices.md) has the wrapping of one key. This entry has the rest.

## Where to encrypt

| Option | What it costs | Verdict |
|---|---|---|
| Make the public bundle a growing file of encrypted steps, and decrypt at activation | No change to hashes or relays. But whenever the issuer compacts that file, every device fetches it whole, and a revocation behind it waits. The store would also have to activate two files at once | Not built |
| **Encrypt each step and checkpoint after compressing it** | 18 bytes a step and 8 a statement, and every comparison with `sha256` needs a key | Chosen |

A one-line change took 25 bytes against 7. Relays, proofs, capsules and mirrors needed no change, since they already treated the log as bytes behind lengths.

- **The nonce is a keyed hash of the plain bytes.** A counter or a position can repeat after a restore, and a random nonce would keep devices from making checkpoints themselves. The position goes into the hash too, so adding the same id twice does not show.
- **There is no authentication tag.** The signed digest covers the encrypted bytes, and the keyed hash covers the result. So a checkpoint can be decrypted from any offset, and the paths for bundles that are larger than the memory work unchanged.
  An AEAD in SIV mode would need the whole checkpoint before its first byte.
- **What cannot be decrypted reads as empty.** The job then fails as for any wrong bytes, and the existing search for a damaged payload runs. An error of its own would have skipped that search.
- **A checkpoint does not say its generation in the statement.** That would take a small change past 32 bytes. A device tries its secrets, newest first, which costs little beside compressing.

## How the keys travel

| Option | A truck that missed 100 evictions, of 100 in all | Verdict |
|---|---|---|
| The header as a step in each class's log | 100 headers, about 190 kB, for each class | It has the release's urgency by itself, but fills the ten minutes. Not built |
| The same, with only the newly evicted in each header | About 3 kB | Two evicted devices open it together: the later has the old key, and the earlier opens the header. Not built |
| The header as a third kind of payload | 6 kB | Every planner and beam rule about payloads would have to learn of it. Not built |
| **A public class with the newest header and all earlier secrets** | 6 kB | Chosen |

The class needs one rule on a beam: while a secret revocation is news, the keys rank as being on the way to it, however old they are. On two-way links nothing is needed, since a device that lacks them lacks an urgent version.
The keys never travel as patches. A patch saves about a fifth, and a sleeper would need one for each eviction.

We first meant to get earlier secrets from a hash chain, which costs no bytes. But a restored issuer would number its next generation as one that the evicted truck already has. So a generation is named by its set of serials, and each earlier secret costs 22 bytes.

## The issuer keeps no new state

The evictions are in the signed bundle, and its id is a MAC of them. So the history's rules for races, conflicts, restores and rotations hold for evictions too, and a thief of the release key can neither evict nor learn a secret.
The generation is part of what a publication is based on, so one that an eviction overtakes is encrypted again. One file beside the spare covers the restore in which the release is known and its payloads are lost.

An issuer that may have forgotten an eviction signs nothing secret. That can hold up a revocation, but a leak cannot be called back, and one command ends the wait.
A machine without the bucket does sign urgent releases, with a warning. It has no reason to think that there was an eviction, and no way to find out.

## A device that cannot read

- **Its keys are still to come.** It fetches the release as usual, and only the assembly waits.
- **It is evicted.** The release counts as rejected, which is the existing state for "this will not become active, so let it hold nothing up".
- **It has no key, and never had the class.** The class is only relayed, so a gateway fetches checkpoints and does not wait for ever on a revocation. Its status still says `no-key`, since it looks just like a truck whose key was forgotten.

## In the simulator

| Case | C99 in clear | C99 secret | Keys |
|---|---|---|---|
| `day-real`, seed 4, six hours | 3.19 s | 3.42 s | 100 evictions, a day old |
| The same | 3.19 s | 3.73 s | The same, signed as the run begins, so that a beam takes them for a revocation |
| `sat-late`, seed 1 | 15.8 s | 19.4 s | 300 evictions as the run begins |
| The same, which is `sat-secret` | 15.8 s | 524 s | 300 evictions, and one more just before each revocation |

The last row is slow because that beam is full: minimum shares for newcomers take nearly all of it. So 11 kB of new keys get their own minimum share of 13%, which is made for ten minutes, and no more.
The simulator does not charge for the time of decryption. [Eight fresh seeds](figures-of-the-simulator.md#secret-classes) later gave 5% more than in clear for the first row, and 26% for the second.

## What the reviews on paper changed

- Saved secrets were never to be replaced. A thief of the release key could then have poisoned one for good, so the newest keys now overwrite.
- Earlier generations were to include each id that any release had named. Such an id may be of a larger set of evictions, whose secret would then have gone to an evicted truck.
- A rollback was to reuse the old version's place in the log, which tells an evicted truck the content. Across an eviction it is now an ordinary step.

## Left out

Rollouts, delegates, panels and small devices are refused. The first would need two keyed hashes in every comparison of staged bundles, and the others would need the master key or a cipher where it does not belong.
A list's log stays in clear on the issuer and in its bucket. The master key has no passphrase. Lengths are not padded.
