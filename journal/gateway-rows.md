# A gateway's idle guests are rows

## The problem

A gateway kept a whole link for each truck: 7 kB, a visit on every heartbeat, and 16 frames and 120 to 140 µs for each revocation, on one thread. It held 16,384.
After a restart it waited 49 s for their polls. A profile had no single cause, since the sends, the reports, the maps and the building of each frame all took a share.

[transports.md](../docs/transports.md#pushes) has the rules that replaced this. Pushes have since been [made for each guest](pushes-from-a-chronicle.md), and rows no longer have a bit for each.

## What each change gains

The figures are from `cargo bench -p driftcast --bench binaries -- million`, with the gateway on four cores and 2% loss. Only the row for `sendmmsg` is from
alternating runs on a quiet machine. The others are single runs, so their counts of frames say more than their times.

| change | trucks | before | after |
|---|---|---|---|
| Rows, one push and threads (ed77b577). They were built together, and not measured apart. | 16,000 before, 300,000 after | 138 µs and 16 frames a truck | 14.1 µs and 2.2 frames |
| The saved table (e727fa58): 99% after `kill -9` | 16,000 before, 50,000 after | 49 s | 2.1 s |
| A routine release goes whole to a truck without a budget (ab518ebd) | 50,000 | 16 frames a truck | 2.2 |
| Status sums its links, and junk gets none (ab518ebd) | 50,000 | 420 kB, after junk | at most 64 entries; 3 to 13 kB were seen |
| `sendmmsg` (f56f561c) | 300,000 | 14.1 µs (13.6 to 14.5) | 13.5 µs (13.5 to 14.6), which three runs cannot tell from no gain |
| A truck keeps one gateway's push from another that is crowded (d69be37c) | 1,000,000, each with two gateways | 10.6 s and 43 µs | 4.2 s and 16.4 µs, with `sendmmsg` and longer naps too |
| A default truck sends no idle reports (`bench/cellular.py`, 30 minutes) | 1 | 17.47 MB a month | 14.78. With `confirm=15m` it stays 4.78 |

The target of 8 µs is missed. The kernel has 80% of the 13.5, and about a quarter of the whole is loopback's delivery to the trucks, which is charged to the sender.
The desks' own code has 13%. The limit of 3.9 µs came from a bare loop of system calls, with no rule that drops packets.

## Options

Those that lost were weighed on paper, and have no commits.

| question | rejected | why | chosen |
|---|---|---|---|
| When is a guest a row? | Only once the pool is full | A small gateway would behave as before, but the rows' faults would then show only at scale. | Always. The tests and fault scripts of a few trucks run through rows too. |
| Who reads the socket? | Always threads | Every device with a fixed port would pay for them, and bulk would cross a queue. | The node's thread works the same desk, up to 2,048 rows. |
| | The node's thread, with threads that only send | One busy turn would drop a millisecond of acknowledgements, and each costs a repeat. | |
| How does a truck join? | A flag in the reply, in place of the greeting | It adds a round trip for one that is behind, and earlier releases would each need a link. | The core's template answers reports, so earlier releases are rows too. |
| What does a row know of pushes? | The number of the last that it had | A revocation would wait behind routine pushes. | A bit for each, cleared after 320 s. |
| Where do guests wait for a link? | A queue | It needs a bound, and whoever fills it keeps the others out. | In their rows, which a search goes round. |
| How is the table saved? | A mapped file | Every keepalive dirties a page, and damage could add an address that never echoed a cookie. | New rows are appended in hashed records. All get a new lease at a start. |
| Is the cookie key saved? | Yes | Saved rows need no key. With a saved one, old tokens would fit the new pushes. | No. An echo that crosses a restart costs one more round trip. |
| How are challenges limited? | More slots for addresses | A million need megabytes on every link. | Half of their share of the rate is free to all, and keeps nothing. The slots ration only the other half. |
| What about a link with a budget, or under 1 Mbit/s? | Rows too | Its rules of reserves and turns would be written twice, and it cannot serve more guests than the pool holds. | Each guest has a link, as before. |

## Wrong guesses

- **Every truck was first treated as metered,** to save a flag. A routine release then drew a request and a report from each, and their retries overflowed the sockets.
- **An acknowledgement with the current digest first ended all pushes.** A test replayed the last push's token, and stopped the next. It now ends only its own and earlier ones.
- **A truck with two gateways told each what the other had pushed.** Holding all such news for some seconds would slow
  every chain of relays, so it is kept only from a gateway that says it is crowded.
- **A truck asked for the bytes that a capsule had just brought,** while it read the file to check them. A wire now waits for that read.
- **Junk was cheap to read, but not to answer.** Challenges and replies for 590,000 datagrams a second took all four cores, and a revocation to a million took 11.6 s. They now give way to an urgent push (b6183b3b).
- **A link once stayed open** in about 230 runs, and did not again. The likely cause is a guest whose last report was a request, so such a request now lapses.

## What is left

- A guest whose frames are smaller than a push's needs a link for each release. The links served 300,000 trucks in 42 s, when a fault of the benchmark sent them all that way.
- The same holds for a change of over 14 kB, and for trucks that have missed more than the latest news.
- New keys are tested with 17 classes and three trucks, and not with a crowd. Their statements take about 350 bytes a class, so 64 classes to a million are a computed 36 s at 10 Gbit/s.
- Guests that send false digests keep the pool full, which took a million from 86 MB to 190.
- A push follows the link's `rate` and the socket's room. It does not slow down for loss further on.
- Someone who can forge the address of a guest of an earlier release can stop its repeats. Its next report, within two minutes, repairs that.
