# Machines that were apart dropped each other's urgent additions

Script: `machines_apart_drop_each_others_additions`.

- **Found by** a test that hung once, and then once in 18 runs on an overloaded core.
- **How it showed.** An id that was added without the bucket was never listed during the outage.
- **Cause.** The other machine's urgent file was dated a moment later, and a device has only one.
- **Fix.** Each machine lists the ids that it overhears from the other. [The journal](../list-log.md#two-machines-that-are-apart) has the options.
- **Cost.** At most one more urgent release for each of the other machine's, while they are apart. With a bucket, a thief's ids stay listed until his key is revoked, where the next release used to drop them.
