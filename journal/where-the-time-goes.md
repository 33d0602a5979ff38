# Where the time goes

The main job is an urgent revocation to a million connected trucks, from four gateways with four cores each, while 8 MB goes to all of them.
This is the first account of it, of release 0.2.0, made before any work on the gateway's speed.

## What was run

One otherwise idle virtual machine with 32 AMD EPYC cores ran a gateway on four cores and the trucks on the other 28, over loopback with 2% loss and no added delay.
Each scene ran three times. Stamps had 8 bits in the scenes with real nodes, so their `publish` is about 0.1 s short.

**The full job was not run.** 250,000 real nodes fill the machine, and that is one gateway's share. The four gateways share nothing but the issuer, so four such machines would repeat this one.
A million trucks were run only as light trucks, which cannot fetch bulk. No larger run was made, because one gateway already misses the target fourfold or more for a cause that the run shows.

## The table

Times are seconds from the start of `publish`. Ranges are over all runs.

| | A million level trucks, 99% of them light | 250,000 level real nodes | 250,000 real nodes, 10 s into 8 MB |
|---|---|---|---|
| The limit | 1.8 | 0.6 | 0.6 |
| `publish` has returned | not timed | 0.11 to 0.15 | 0.21 to 0.30 |
| The gateway has it (for the million, the first truck) | 0.20 to 0.85 | 0.13 to 0.21 | 1.1 to 1.5 |
| Half of the trucks have it | 1.7 to 2.2 | 4.8 to 5.4 | 8.7 to 10.2 |
| 90% | 2.7 to 3.2 | 6.6 to 7.2 | 12.0 to 13.7 |
| **99%** | **3.0 to 3.4** | **7.4 to 7.9** | **22 to 40** |
| The last | 6.3 to 7.1 | 7.7 in one run; the others stopped at 99.9% | 148 to 1,276 lacked it after 72 s |
| The long tail, from 90% | 3.4 to 4.3 | 1.1 in that run | over 58 |
| Up to 90%, of the gateway's four cores: computing | 3.7 with sending, up to 99% | 0.5 to 0.6 | 1.5 to 1.6, of which the node's one thread has 0.92 to 0.97 |
| Sending and receiving, as time in the kernel | | 1.3 to 1.4 | 1.2 |
| Ready, but waiting for a core | not measured | 0.3 to 0.4 | 0.6 to 0.7 |
| On disk, as looks that found a thread there | not measured | 1 of 188 | 0 of 319 |
| Idle cores, waiting for trucks or the node's thread | 0.3 | 2.1 | 1.2 to 1.3 |
| The trucks' 28 cores in use | not measured | 27.2 to 27.6 | 27.5 to 27.7 |
| Datagrams from each truck | 1.2 | 2.6 to 2.9 | 85 to 102, in 83 s |

No truck got a wrong byte or version. Shares of cores are from each thread's counters in `/proc`.

**The limit** is 0.2 s to publish, plus the kernel's 6.4 µs for one datagram and its answer ([benchmarks](../docs/benchmarks.md)), for each truck, on four cores. The link needs less: 650 bytes to
250,000 trucks take 0.13 s at 10 Gbit/s. Bulk need not raise the limit, since a revocation can go first. The 8 MB themselves need 1,600 s of that link.

## Why the last were last

- **The million** is within twice its limit up to 99%, and the gateway is busy throughout. The tail fits trucks that lost the push and then its repeats, and waited for the next. That was not traced truck by truck.
- **The level real nodes were held back by the load,** whose cores were full while half of the gateway's were idle. Their late answers drew repeats, and up to 15,000 of them took a link in the node. This column bounds the gateway from above, and no more.
- **Beside 8 MB, the last trucks waited for the node's one thread,** which was full, and whose 16,384 links were all taken. The gateway needed 30 to 50 s to fetch the bundle itself. It sent 0.14 to 0.32 Gbit/s, and no truck
  had the bundle after 83 s. Each waiting truck asked again about once a second. Those retries also filled the load's cores, so the times up to 90% are upper bounds here too.

## What follows

The gateway is neither short of cores nor on disk. Its trucks wait for one thread, so the thing to change is how they are coordinated: serve symbols with no link and no state for a transfer,
push revocations to every guest ahead of bulk, and tell a waiting truck when to ask again. The next account needs light trucks that can fetch bulk, since real nodes cost so much that they hide the gateway.
