# A million real nodes behind four gateways

## The question, written before the run

Do four gateways and two issuers serve a million real nodes, when a gateway's machine is lost at the peak and the network splits?

One machine cannot answer it. Its [benchmark](measuring-a-million.md) has 99% light trucks, which verify nothing and retry less than real
ones. A million real nodes need 90 GB and, computed from 5,000 of them, over 1,000 s of processor time for each release. Loopback also has
no queue, no round trip, and no machine that can vanish.

The smallest set that answers it has 24 machines of eight cores for the nodes, so that their own work adds about 6 s to a release. The gateways get eight cores
each, of which four are for the tunnelled network. A first stage with two of the 24 measures how many packets that network carries.

My guess is that the tunnels carry some 40,000 packets a second for each machine, so that a push to 500,000 rows takes 15 s and not 2.

## The answer

They do, at 82f9ab11. The run took 15 minutes and 52 core-hours.

Two issuers and four gateways served 1,000,800 real nodes, which ran as [crowds](../docs/benchmarks.md) on 24 machines. Each node used two gateways, picked at random.
Half of each kind were at each of two sites, with a round trip of 40 ms and 2% loss between them. **Every node got every revocation or a later one, and the record breaks no promise.**

| Seconds from `publish` until it is active on | Half | 99% | All |
|---|---|---|---|
| A patch of 408 bytes | 11 | 31 | 53 |
| A whole bundle of 1.8 kB, from the other issuer | 5 | 16 | 48 |
| A patch; a gateway's machine is lost for good as its push begins | 16 | 41 | 145 |
| A patch; the sites are split for its first 57 s | 60 | 95 | 184 |
| A patch; a second gateway loses power, and restarts with no rows | 28 | 106 | 249 |
| The same, but it restarts with its rows | 21 | 61 | 108 |

The faults came in that order, and each row is one run. The split caught the last nodes of the third row. During the split, 416,521 nodes got the revocation, and about 417,000 had a path to it.

The test's own machines limited these times.

- A node took about 4 ms to verify and apply a patch, and 5,200 shared each core. In the first row, the quickest machine's nodes reached 99% in 15 s, and the slowest one's in 50 s.
- The network was tunnelled through the machines' cores, and carried about 125,000 datagrams and answers a second for each. So the gateways had `rate=600Mbit`, and a push to 500,000 rows took 5 to 6 s.

A gateway used up to two of its four cores, and 160 MB. The machines were virtual, with eight AMD EPYC cores, or four for an issuer, and their speeds may differ by a factor of 2.
The issuers shared no bucket.

Both of my guesses were wrong. The tunnels carried three times as much. The nodes took 4 ms for a patch and not 1, so their work added 20 s or more, and it
hides most of what the gateways do. The whole bundle was quicker than the patch for that reason. Four times the machines would have shown the gateways' own time, but the
gateways' counts of datagrams show it too, so I did not take them.

## What it found

- **A power cut lost a gateway's rows,** since their file was never synced. Killing the process, as the benchmark does, had kept them. The independent check found the same that hour, and
  f5fcb352 syncs the file. The run's last row stood in for that fix with a `sync` by hand, so the fix itself has not run with a million.
- **Real trucks that are behind are far costlier to admit than light ones.** When 680,000 new nodes arrived within 30 s, each sent about 80 frames and received about 42, where the benchmark has 17 and 7.
  Each gateway's network stayed full for about 75 s. The gateway without rows likewise received 150,000 to 220,000 datagrams a second for 100 s. Loopback has no such limit,
  so retries there cost only processor time. This is not traced further, and is a known issue.
- **The last few nodes wait for a keepalive,** which is 50 s. After the loss of the rows, two needed 249 s. I did not trace them; a silent peer is probed ever more rarely, and the network was dropping probes.

## My mistakes

- One of three crowds on each machine had ports that were in use, and did not start. Those 320,000 nodes arrived 90 s later, so the run has no figure for a million that arrive at once.
- The issuers had one key and no bucket, so the first rightly reported the second's releases as a suspected theft.
