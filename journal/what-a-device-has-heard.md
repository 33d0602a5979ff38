# One saved record of what a device has heard

## The problem

"Is something newer, or missing?" was answered from five kinds of evidence: the last heartbeat, a rumour that a root left behind, the highest version in
memory, a rival release, and stored statements of revocations. Each had its own lifetime, and each reader used a different few of them. So a kill, the next
heartbeat or a higher routine release made a truck forget a halt or a revocation.

## The rule

Each class has one record, in [`heard.rs`](../crates/driftcast-core/src/node/class/heard.rs). Every verified release and heartbeat feeds it.

| It holds | Until |
|---|---|
| the highest version and urgent version that each key has announced | the active release reaches them, or the key has been replaced and later keys speak of the class |
| each urgent version that a release has shown | the active release's urgent version reaches it, the rule of "follows" waives it, or the active release says that its key was revoked |
| a heartbeat's doubt about the active bundle | that bundle is replaced, or a heartbeat confirms it |
| that the class was dropped | a bundle is active again |

A heartbeat's word ends sooner than a release's, because a root does not say whether it revoked the keys before it, and the new keys' heartbeat says all
that the old one did. Otherwise a thief with only the heartbeat key could raise an alarm in every class that outlasted `issuer revoke`.

## Options

| When a heartbeat is saved | Result |
|---|---|
| Every ten minutes, as before | A kill loses up to ten minutes of news. |
| Always (not built) | 1,440 writes a day in place of 144. |
| When a class's verdict changes (not built) | The verdict would be worked out in a second place. |
| **When its listings differ from the last one's** | Chosen. It costs at most one more write for each release. It waits up to a second behind a revocation that is on its way. |

| Where the record is saved | Result |
|---|---|
| A new format of the notes (not built) | After a downgrade the notes would be refused, and the clock forgotten. |
| In the notes, as the dates of a name that no class can have | Built first, and it saved a write. A second reader objected to releasing a format that misnames its contents. |
| **A file of its own, `cache/node.heard`** | Chosen. Earlier releases ignore it. It is written only when it changes, and removed when the device lacks nothing. |

| How a heartbeat names urgent versions | Bytes for each class |
|---|---|
| One bit for "the newest is urgent" (not built) | an eighth; but the next routine release hides the revocation |
| A rounded distance (not built) | 1 or 2; but two revocations that are close together look like one |
| **The exact distance below the listed version** | 1, or about 4 once a routine release has followed a revocation. A listing had about 16. |

## The cost

A revocation that the issuer has forgotten now fails `--max-age` until the class is published urgently, where any publication used to do. The same holds for a
thief's announcement, until `issuer revoke` is followed by an urgent publication or was given `--overrule`.
