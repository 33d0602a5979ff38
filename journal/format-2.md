# Format 2, sketched before any of it was built

History, the relay, the beam and the issuer all change statements or frames. Devices and the issuer are upgraded together
once, so all of the changes go into one format, and that format has to be the last that needs such a day. This is the
sketch that the work started from. The docs give the format as built, and each part's journal entry says where it left
the sketch.

## What stays

The envelope (stamp, signature, chained pieces), the Merkle tree and its proofs, RaptorQ for large payloads, and the
lead of a release (version, urgent version, class), by which a head is judged before any hash.

Statements of format 1 still verify, for good: floors, trust files and parcels hold them, and nobody can sign them
again. A device relays them in format 2 frames. Frames of format 1 are not understood.

## Growing without a flag day

| Place | Unknown and optional | Unknown and critical |
|---|---|---|
| A statement's body ends in fields, each `id:uint bytes` | even id: skipped | odd id: refused, and shown in status |
| A statement's kind | | refused, and shown in status |
| A frame's parts other than symbols are `kind:u8 bytes` | skipped, as are bytes after a known part's last field | none: frames are hints |
| A payload's codec, a patch's form, a wrapper's id | | refused, and shown in status |

Options: a self-describing encoding (CBOR, protobuf) for everything, or fixed fields with a tail of tagged ones. A
release is repeated on a beam every few frames, so each byte of it is paid for many times. The tail costs nothing when
it is empty.

## Statements

- **Release.** `repeats` names the version that a release signs again. Without it, the release is the operator's own
  decision, as when it overrules a thief. A device compares decisions, not only versions. `retires` ends a class.
  How the bundle is delivered (checkpoint, log, a tiny step inline) is a part of its own, apart from what was decided.
- **Heartbeat.** Each entry binds the bundle's hash beside its version. Its time is the clock's, and its counter rises
  regardless. It is the only statement by which a device judges its clock, or a beam its ages.
- **Root.** It gains the tail of fields.
- **Trust file.** It may list the newest versions, from which enrolment starts.

## Payloads and patches

- Codec 2 is a random linear fountain over the recent patch log, with a fixed symbol size and coefficients seeded by
  release and index, under the same tree. Symbols of earlier releases stay valid equations.
- A step names the recent version that it starts from.
- A patch or a checkpoint may name a wrapper (base64, deflate, zstd, xz), which the device undoes and redoes.

## Frames

- An advertisement says what the sender knows and what it can give.
- A request says how much it needs, how fast and in what frames, what it heard last, and whom it chooses.
- Symbols carry a short sender label, which changes often enough that nobody can follow a device by it.

## Drivers

The core makes a frame only when the driver can send one. It says what kind of traffic each frame is, and takes from
the driver what was measured of the path and what the budget allows. So congestion control, queues and budgets need
nothing in the frames.
