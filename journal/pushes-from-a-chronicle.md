# Each guest is pushed what it lacks, from a chronicle

## The problem

In 0.2.0 a push was one release's frames, made once and sent to every idle guest, with a bit for it in each row. That served a fleet which was level and idle, and nothing else.
Under load, with real nodes:

| | Measured | Cause |
|---|---|---|
| A revocation beside an 8 MB bundle, to 20,000 | 18 to 44 s | Guests with a link were left to the node's one thread, which was full. |
| 50 revocations a minute, or 16 in 3 s | 13% and 72% lacked the last for over 40 s | The oldest push went first, and only 12 were kept. A truck that missed one step needed a link. |
| All wake, three revocations behind in three classes | twice the uplink's time, and 368 µs each on one thread | Each needed a link, and retried while it waited. |

## The design

The gateway keeps a *chronicle*: the digests of its last 1,024 states, and for each class the log positions of its last 64 releases. A row holds the serial of the state that its guest last showed.
A push is made on a desk, from that state to the newest. So there is one mechanism for news, for a lost push, for a burst and for a truck that wakes, and it needs no new frame: trucks of 0.2.0 gain all of it.

- A digest that names no state draws a call. The inventory in the guest's report then gives the same answer, class by class.
- Steps of up to 4 kB go as a capsule, in as many shards as they need. That saves the proofs, the mint and the truck's solve. Longer steps go as symbols.
- A guest has one push in flight. A crowded gateway also leaves a second between two, so a burst goes in a few pushes, each with all the steps since the last.
- Each row has its own tries. A sweep only looks for rows that are due.
- A crowded gateway that cannot push at once says so with two bytes, and the truck's node keeps quiet meanwhile.

## What it gains

[where-the-time-goes.md](where-the-time-goes.md#after-the-gateway-was-rebuilt) has the table, for 250,000 trucks. The parts above were built together, and not measured apart.

- 16 revocations in 3 s cost 81 µs of the gateway for each truck, or about six pushes of one frame, where the aim was two. The second between pushes allows four, and each has several frames.
- A million level trucks take what they did: 3.4 s and 12.5 µs each. A row grew from 60 bytes to 68, and the peak from 98 MB to 102. The file of rows has since been written shard by shard, which was not measured at that size.
- A waking crowd first took 34 s and 205 µs a truck, and 8 trucks lacked a revocation after 110 s. It now takes 11.4 s and 100 µs, with none left. Three changes went in together:
  challenges are rationed only while the processor holds a push up, and not the uplink; a push's frames leave as one segmented datagram; and a queued truck is quiet for 15 s in place of 8. The 8 trucks were [probably the benchmark's own fault](measuring-a-million.md#an-ordinary-day).
- The target of 80 µs is missed. A waking truck sends 10.5 datagrams and gets 12.8, of which the push is six. The rest are the handshake, its retries, and the reports before and after. The kernel has 73% of the time.
  A later run gave 93 µs. A truck sent 5.3 polls where three would do, and 4.2 echoes and reports where two would. The gateway's sockets had dropped 1.7 datagrams for each truck. [A larger buffer](two-misses-of-a-gateway.md#waking-trucks) was no cure.
- After a restart the gateway knows no earlier digest or log position, so waking trucks get statements and draw the steps. With 30,000 trucks on a busy machine, that took 21 s in place of 12.

## Options

Those that lost were weighed on paper, and have no commits.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| How does a truck state its versions? | A new frame with its inventory | It costs 12 bytes a class with each new port, and 0.2.0 would not send it. | The digest that every keepalive has already. |
| What does a newer push carry? | The last few steps, for everybody | Level trucks pay for steps that they have, and any fixed number is too few for some truck. | Exactly what the row's state lacks. A desk remembers the pushes that it has made, and a crowd is in few states. |
| How is a waiting truck kept quiet? | An answer with the truck's own digest | It works for 0.2.0 too, but a gateway behind this one would call itself ready while it lacks releases. | A frame that says to wait. |
| Do routine statements go with a revocation? | Never | The guest's digest then names no state, and a stream of revocations starves them. | If they fit one frame, or were left out the last time. Their bytes never do. |
| Is a guest with a link pushed to? | Always | On a small gateway the link is as quick, and a metered truck would pay twice. | Revocations only, and to a metered guest only in a crowd. |

## Wrong guesses

- **The digest in an acknowledgement was first believed as it stood.** An old token with a current digest then stopped a later push, which an existing test caught. It now counts only up to its token's state.
- **The last eight stocks were kept.** A stream in one class then pushed out another class's only one, and its trucks needed links. Superseded stocks now go first.
- **A request that the rate could not serve got a link.** In a crowd that moved the wait to the node's thread. The guest now asks again.
- **A keepalive from a newcomer drew its push at once,** before the greeting could state smaller frames. It now waits 50 ms.
- **Every echo ended a guest's picks.** A truck that is challenged twice echoes twice, and tells its picks once. Only another word ends them now.
- **The seeded tests were not repeatable,** since rows were spread over shards by a random hash. That hash now follows from the link's secret.
