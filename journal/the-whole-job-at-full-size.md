# The whole job at full size

## The question, written before the run

[The whole job](the-whole-job.md) ran with half of the fleet, and 99.8% of its trucks were light. A million real nodes need over 100 GB, and over a thousand seconds of processor time for each revocation.
So one machine leaves this open:

**Do a million real nodes list an id as soon as the light trucks did, over real round trips and loss, also in a burst, beside a bundle, and when a gateway and an issuer machine are lost?**
That includes what no run has had: 750,000 trucks that know the gateways by one name, and try its other addresses when theirs is silent or slow.

The borrowed machines' network is tunnelled, and [carried 125,000 datagrams a second](a-million-real-nodes.md) for each. So it cannot say whether a gateway fills 10 Gbit/s, or whether 8 MB reach all in an hour.
The bulk is cut to fit, and those two questions stay open.

In a rehearsal with 4,000 nodes, each took 1.4 ms for a revocation, and 55 µs a second while idle. So the nodes need about 500 cores if their own work is to add under 3 s, and fewer could not show the target of 5.
A first stage with four of their 68 machines checks the set-up, and measures what the tunnels carry.

## The second question, written before the second run

In the first run a bundle stopped all pushes, and the losses fell into that time. One machine did not bring the stall about with 8,000 nodes, since it needs a request every few milliseconds.

**Does the fix end that stall with a million nodes, and what do the losses cost by themselves?** The nodes get five cores on each machine in place of eight, since the gateways' network and not their work set the times.

## The scene

| Part | What it was |
|---|---|
| Issuer | Two machines with four cores, and a SeaweedFS bucket on a third. Ids came through the write API over TLS. Routine changes waited 30 s |
| Lists | 2,000 and 500 ids. A million copies of a longer one would only have measured the load |
| Gateways | Four, with `rate=200Mbit` and an API. Each had four of its machine's eight cores, and about 313,000 rows |
| Nodes | 14,720 on each of 68 machines, with round trips of 70, 160, 260 or 350 ms and 2% loss each way. They started with the lists, and arrived over 60 s. None made the long indexes that only neighbours need |
| Probes | 240 more nodes at each round trip, with a core to themselves. They show the times without the load's own queue |
| The losses | One issuer machine acknowledged an id, and its daemon was frozen at once, as was a gateway's. So both were silent. It was dismissed 10 s later |

The first run was of e784ad69. It had three ids and a burst, and then a bundle, routine and bulk changes and the losses together. The second was of 3530df85 with [the fix](bugs/requests-for-a-bundle-stopped-revocations.md).
It had one id, the losses and then the bundle, with no other changes. Both were release builds. They held the machines for 17 and 8 minutes, and took 193 core-hours together.

**Every answer was checked.** Each node looked 43 ids up after each activation, by the daemon's code. None listed an id before it was sent, listed one that nobody had added, or ceased to list one.
Every active file had the hash in the issuer's log, no version went back, and no age was too low. All 346 acknowledged ids are in the issuer's export.
`crowd.py check` fails each record all the same, since under 99% had the last releases when the runs ended.

## The table

These are seconds from the acknowledgement. Each row is one id.

| | Limit | The first | Half | 90% | 99% | The last | 99% of the probes |
|---|---|---|---|---|---|---|---|
| Calm, first run | 3.3 | 0.1 | 2.1 | 3.7 | 5.4 | 39 | 5.2 |
| Calm, first run | 3.3 | 0.5 | 2.4 | 3.9 | 4.9 | 23 | 4.8 |
| Calm, first run, with a routine release | 3.3 | 1.2 | 3.7 | 5.9 | 7.3 | 28 | 6.4 |
| Calm, second run | 3.3 | 0.1 | 2.5 | 4.3 | 6.4 | 12 | 3.9 |
| The last of 16 in 3 s, first run | 6.1 | 2.4 | 7.5 | 13.4 | 17.5 | 42 | 14.3 |
| The lost machine's id, without the stranded | 6.3 | 7.2 | 9.0 | 10.5 | 11.4 | 58 | 10.7 |
| The same for the stranded 19% | 52 | 7.3 | 47 | 53 | 55 | 69 | |
| 25 s after the losses, without the stranded | 3.3 | 0.3 | 2.4 | 4.1 | 5.9 | 33 | 5.7 |
| 62 s after them, for all | 3.9 | 0.2 | 4.7 | 7.5 | 8.9 | 16 | 8.5 |
| 10 s after the bundle | 3.9 | 0.2 | 5.9 | 12.3 | 14.5 | 2 lacked it after 91 | 14.3 |
| 27 s after it | 3.9 | 0.3 | 3.9 | 7.4 | 13.3 | 982 after 74 | 12.1 |
| 52 s after it | 3.9 | 0.1 | 7.8 | 16.6 | | 1.9% after 49 | |
| 75 s after it | 3.9 | 0.3 | 11.2 | | | 20% after 26 | |
| Before the fix: 10 s after the bundle | 3.3 | 0.2 | 3.4 | 7.8 | 17.0 | 189 after 204 | 16.2 |
| Before the fix: 27 s after it | 3.3 | 0.8 | 8.0 | 158 | | 5% after 187 | |
| Before the fix: the lost machine's id | 6.3 | 4.7 | 170 | | | 49% at the end | |

So the target of 5 s was met once in four calm tries, and that of 10 s for a lost machine was missed by 1.4. The stranded met theirs of 60. The calm rows are within 1.5 to 2.2 times the limit.
The bundle had reached 8% after 101 s, where the uplinks allow all in a computed 130. Before the fix it had reached 42% after 214 s, at the revocations' cost.

Of the first run's 127 acknowledgements, half took 46 ms and 90% took 90. The slowest 1% took 2.1 s, of which 2 were the writer's wait for the lost machine.

**The limit** is computed: 0.1 s to sign, one push of 240 bytes for each row at 200 Mbit/s, and half of the longest round trip. Three gateways have 376,000 rows each. One push for a whole burst has about 460 bytes.
A machine leaves another's change alone for 3 s. A stranded node notices at its next keepalive, and 2 s later.

**Where the time went,** up to 90% in the second row. These are cores, from `/proc` up to four times a second.

| | Computing | In the kernel | The tunnel and others | Taken by the host | Idle | Ready, but waiting for a core | Looks that found a thread on disk |
|---|---|---|---|---|---|---|---|
| A gateway's machine, of 8 | 0.25 | 0.56 | 1.8 | 0.3 | 5.0 | 0.2 | none |
| An issuer machine, of 4 | 0.03 | 0.05 | 0.1 | 0.3 | 3.5 | 0.0 | 10% |
| A machine of nodes, of 8 | 4.0 | 0.4 | 0.3 | 0.8 | 2.5 | 2.4 | none |

A gateway mostly waited for its `rate`. It sent 156 Mbit/s and 85,000 datagrams a second, and got 50,000. In the other rows up to the bundle it never used more than 0.9 cores, and its memory peaked at 104 MB, or 205 in the stall.

**What the test set, and not the product.**

- The tunnels set the rate. Between one gateway and four machines they carried 115,000 to 130,000 datagrams a second and their answers. With 72 machines it was 150,000 to 190,000 in both directions together. Even at 200 Mbit/s they dropped 1 to 6% of a calm push.
- The load's queue is the gap to the last column. It added 0.1 to 0.9 s to the calm 99% with eight cores, and 2.5 with five. In the burst, one slow machine kept frames waiting for 16 s.

**What the product set.**

- The issuer's part is the first column: 0.1 to 1.2 s when calm, and 2.4 s in the burst. The other machine took 4.5 and 7.3 s to sign the lost id, and I did not trace what it did after the first 3.
- A node sent 2.8 to 3.4 datagrams in the 16 s after a calm id, where acknowledgements and keepalives would be 1.7. Most were gaps, since a gateway with an API counts its guests' versions. Each draws a reply.
- The burst took more than two passes, since the first pass had begun before the later ids were signed.

**Why the last were last.** On the calm day of the first run, 59 to 2,400 nodes took over 10 s. In the first two rows all had one name, and the last with two gateways had it within 7.3 s. That fits nodes that lost every push and waited for a call or a keepalive, but none was traced.
In the third row and the burst, one slow machine's 99% came 8 and 12 s after the median machine's. After the losses, the last waited for a keepalive. Of the 982, all but 9 were on one machine and used one gateway, which points to that tunnel.

## Where it breaks

**A bundle stopped all revocations.** That was [a bug](bugs/requests-for-a-bundle-stopped-revocations.md), and is fixed. In the second run a gateway sent over 20,000 pushes in each of the eleven seconds that were sampled after the bundle.
The two runs also differ in their order and their other changes, so only the bug's test shows the fix by itself.

**A network that drops datagrams stays overloaded.** This is open. It came about three times:

| Start | What followed |
|---|---|
| 942,000 nodes woke within about 5 s, one revocation behind, at `rate=300Mbit` | Half had it after 27 s, 90% after 84 and 99% after 133. Four single ids then took 33 to 43 s to reach 99%. The tunnels were still full after 317 s, which was 150 s after the last id |
| The bundle of the first run | Within 10 s the nodes sent 1.5 million datagrams a second, of which 250,000 arrived |
| The bundle of the second run | After 35 s the nodes' datagrams began to rise from 230,000 a second, and reached 1.2 million |

Samples of the frames suggest two loops. A node whose asks and polls go unanswered adds reports and more polls, up to five times what the network carries. And a node with one name then moves to another gateway, and leaves a row behind.
The gateways ended with up to 600,000 rows in place of 313,000. They push to those too, and the node answers with a challenge, since it no longer names that address.

A gateway slows a crowd by its waits, but only a node that it hears gets one. Its own sockets dropped next to nothing, so it could not see the overload. A fix needs nodes that back off together on all kinds of frame, and a way to give up a row. Neither is small.
One machine shows the same with 8,000 nodes, gateways at 1.6 Mbit/s and a filter that passes 520 datagrams a second to each. In a trial with 160 daemons and no stream of ids, the load fell by itself within 70 s, so the nodes' retries alone do not explain it.

**What stands in the way of more speed** is that overload, and the tunnels. A gateway with 10 Gbit/s and a real interface has not run with a million nodes.

## My mistakes

- I let the million arrive at once before the main scene, to get that figure for free. They never settled, and starting afresh cost over 50 core-hours.
- I measured the tunnels with four machines, and they carried a third less with 72.
- I put the losses inside the bundle, so the stall hid them, and they needed the second run.
- The rehearsal had no limit on datagrams, and so showed none of this.
