# Shortcuts across rotations

A rotation ends every release of the old key. It signed only each class's newest again, so a small revocation waited behind a large successor.
[A list of names in the root](honoured-releases.md) gave wrong answers. This design changes neither the root nor the rule for what may be activated.

## The issuer

When it carries a winner over to a new key, the issuer first signs the class's latest revocation again, with the version just below the winner's.

- The shortcut keeps its decision. Since 3f2bd40 at least, a device refuses a decision below its floor's, whatever the version.
- Whoever would take the shortcut would have taken the original, and goes on to the winner.
- One key must have signed both originals. A thief with a retired key and the bucket could otherwise put a release with the urgent version on the shelf.
- It has a line in the log, and sits in the state beside the history. A file on the shelf would be written before the commit, so a lost race could
  leave a signed statement in the bucket that no line covers.

A holder of the successor may hear the shortcut first. That looks like a restored issuer which has forgotten the successor. So the shortcut has the
optional field `superseded`, and the device shows `fetching`.

## Holders

Signing alone would have passed the first scripts, and served nobody behind a gateway. A gateway that has the successor has no need of the shortcut,
so it never heard of it.

| How a holder comes by it | Outcome |
|---|---|
| Sent with the newest release | Not built. Every truck would activate twice, and a lost frame would not be sent again |
| An entry in `lacking`, which earlier holders answer | Not built. Receipts and coverage would read it as a missing revocation |
| Fetched when a neighbour asks | Not built. The uplink may be gone by then |
| A new field, `sought`, in a wire's adverts | Built |

Only the statement travels. The steps are cut from the successor's payloads, or kept from before the rotation. Our first version also
took and kept a statement when it could have neither. Two existing tests caught the needless signature check and file.

## Fetching the bytes

A gateway that had none of the revocation's bytes left [a truck that rejects the successor](bugs/skipped-revocation-is-never-fetched.md) with the revoked bundle.
The options that lost were not built, so they have no numbers.

| Who fetches | Outcome |
|---|---|
| Every holder | Not built. Each new truck would fetch a superseded bundle, and ask for ever if nobody has it |
| A holder whose neighbour has `sought` it | Not built. Gateways say that to all their peers, so every truck would fetch it |
| A holder that has a *call* | Built, with no change to a frame or a file |

A wire's advert makes a call if its `lacking` entry names a fallback with the revocation. A node with guests or a mirror makes one unasked, once for each revocation
and start. One for each routine release would ask without end for an old revocation that nobody has. A call is for the steps, and for the checkpoint once a wire asks for that. It ends ten minutes after the last advert or symbol.

## Radios, budgets and checkpoints

Three exceptions to the above each left a truck without a revocation, and are gone.

- **Radios ask too.** `sought` is in each advert that was due anyway, and a neighbour with the same digest answers. It prompts no advert, since nobody may have the statement. At first it went only with a page of the inventory.
  But two devices that agree send no pages, and those are just the two that can help each other. A radio's `lacking` entry now also makes a call.
- **A neighbour's call ranks as a relayed revocation,** so a budget pays for it up to the same limit.
- **An unasked call is for the checkpoint too.** A mirror's reader cannot ask for it. A gateway thus fetches one more checkpoint for each revocation that it slept through, unless a later release has the same one.

## Cost

- For each such class, a rotation takes one more signature, stamp and line of the log, and one statement in the state.
- A device on a wire fetches one statement for each revocation that it skipped, and for each rotation. Asking adds up to 15 bytes to a report.
  A metered wire asks three times, and never out of its reserve.
- An earlier device that hears the shortcut first shows `disputed` until the newest release comes.
- The referee and the checker judged going backward by versions alone. Both now also catch a return to a shortcut.

## What is left

These are known by reading.

- `issuer revoke` signs no shortcut. It makes the newest bundle an urgent decision, and vouches for nothing else of the stolen key.
- A rotation by an earlier program signs none, and no later one may make up for it. An earlier program also drops the shortcut from a bucket's
  catalog, after which only the spares have it.
- 0.2.0 does not answer `sought` on a radio. A spent budget does not ask for the statement.
- An unasked call is not made again before a restart if the uplink is out for its ten minutes.
- [A root that travels alone](bugs/root-alone-stops-a-revocation-from-spreading.md).
