# The issuer's state: one head, swapped atomically

`issuer-history.md` replaces the tickets and the merge that are described here. The swap of one head still holds.

## The problem

The issuer was one directory behind one lock. Losing that machine stopped every revocation. A copy of the directory
confirmed superseded policy, and a standby sent its first revocation whole. Inside the one machine, a slow publication
that began first could commit last and undo an urgent one. Each was reproduced on the real binary.

## Options for sharing

| option | a machine dies while publishing | what we would write |
|---|---|---|
| a primary with a lease, and promotion | nobody publishes until the lease ends, and a paused primary needs fencing | leases, fencing and promotion, all resting on clocks |
| Raft among the issuers | an election; a CI runner cannot be a voter | membership, and three machines at least |
| one head in a compare-and-swap store (chosen) | nothing happens: it held no lock | a retry loop |

Only the last was built. The others fail the requirement that any machine with a key publishes at once, so no timing
could have saved them. A directory is the same store with a file lock around the swap, so every test of the directory
runs the code that a bucket runs.

## The floor became a copy of the state

The old floor held marks (spent, pending, published, heard), written before and after the catalog, and five standings
were inferred from how the two disagreed. Now the floor holds the whole state, and two copies join by taking each
class's later decision. That one merge is also

- the repair of a restored or damaged directory, which no longer forgets a release's statement or its line of the log;
- the cache from which a daemon starts while the bucket is out;
- the outbox of `publish --without-store`, which reaches the bucket when that machine next does;
- the sign that a bucket was set back, since the floor's write count is then ahead.

A version is no longer spent before it is signed. A statement leaves the process only through the swap, so one that
lost its race was never seen. The price is a state of under 1 KB a class and up to 45 KB of log, written whole.

## Which publication began later

| rule | fault |
|---|---|
| the last to commit wins (before) | the slow one undoes the urgent one |
| fail if the class changed at all since the start | an urgent one fails because an earlier routine one finished |
| compare start times | two machines' clocks decide whether a revocation stands |
| a ticket from the store, as in Lamport's bakery (chosen) | one more write for each publication |

The first version compared ticket numbers alone. The test that stalls a publisher at each request failed once on a
loaded machine. Its output was lost, but reading the code showed a hole that fits: a publisher that stalls while taking
its ticket gets a later one than a publication that began meanwhile. So a publication now also fails against any ticket
given out after its first read. Two that start within one request of each other may then both count as the earlier,
and the second to commit fails with a message. That is the safe side.

Tickets also make garbage collection safe without a lock or a grace period. Files named by content alone can be removed
by one machine just as another publishes the same bytes again. Each name now has its ticket, and a ticket below the
committed one can never commit.

## What the S3 client does

Read from `object_store` 0.13's source:

- It sends a conditional write again after a 5xx or a broken request. If the first had been applied, the second gets
  412. So "the condition failed" does not mean "not written", and every change looks for its own work before it tries
  again. The test proxy applies a write and then reports 500, or cuts the reply.
- Its default retries last three minutes. We allow three retries and 5 s for the head, and try a silent read twice.
- It checks nothing about the server. Before its first swap, each process makes two writes whose conditions are false.

## Speed

`bench/issuers.sh` times an urgent one-line change from the start of `publish` until a gateway has it active, with
default stamps, on 32 idle cores. With the bucket (SeaweedFS on loopback), another machine's publication is killed part
way before each one. Each figure is from three runs of 20.

| | 50 KB: median, slowest | 8 MB: median, slowest |
|---|---|---|
| format 1, directory | 159 ms, 297 ms | 340 ms, 505 ms |
| directory | 186 ms, 337 ms | 440 ms, 670 ms |
| bucket | 226 ms, 411 ms | 758 ms, 2,651 ms |
| bucket, not waiting for a lost swap | 230 ms, 459 ms | 738 ms, 1,076 ms |

The directory's row includes the round's other changes, such as the search for private keys, and was not split further.

The one slow case missed the 2 s target. Timing each request at the proxy showed that SeaweedFS answers the loser of two
overlapping conditional writes only after 2.0 s. A swap that is unanswered now looks at the head every 250 ms, and
gives up once it has changed, since its write can then no longer be made. The stall had shown in one of 120 publications,
so the last row alone does not prove the fix; the proxy's timings are the evidence for the cause.

## What went wrong

- Sweeping read the list of a class's earlier releases after the head. A later publication could remove that list in
  between, and the sweep then took live files for garbage. Found by reading, not by a test.
- A machine that had lost its floor and was started during an outage doubted everything, and the merge would have spread
  that doubt to a bucket that had forgotten nothing.
- Releases were first dated after the ticket was taken. With a slow store, devices understated their age by 2.1 s.
- SeaweedFS listens for seconds before it takes a write, and names sockets in `/tmp` after its ports. Tests wait for a
  real write, and hold their port numbers.

## What is not solved

- Whoever can write to the bucket can hide or stall publications, though not forge one. A rollback verifies the old
  release's signature before it trusts the bundle.
- If only one machine is cut off and publishes without the store, the others confirm the older version until they hear
  the new one, and then report a suspected theft until that machine is back.
- The log's `machine` is what the machine said. Only the key is proved.
