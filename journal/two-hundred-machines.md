# The whole fleet on 200 machines

## The question

On 28 machines the fleet had broken reach, and we blamed overload without proof. With 351 devices on a core in place of 2,507, and in
real time, nobody missed any release, and truck C99 fell from 78.7 s to 4.9 s. The code had changed too, so
this shows that the fleet works, and not which change mattered.

I expected CPU to break first, in the wave over the wires, as it had before. The median machine was at 28%.

## The referee failed the hour

The verdict was `FAIL: record x170`, with "3 started events for 4 scheduled starts". All 170 were on host 0, which nobody had paused.
It had stalled by itself at 10.5 s for 7.9 s, at 30.6 s for 2.1 s, and at 1,701 s for 4.8 s. There were three things to explain, all in the emulator.

### 1. Everyone asked the issuer's host

Its machine was at 100% for the first minute, and again after the 8 MB release, nearly all in the kernel or stolen. Hosts fetch the
issuer's parcels, for their hostile devices, from any host whose pulse shows newer ones. A comment said that therefore no host serves the
whole fleet. But host 0 pulses all 199 others within a second, and a large parcel takes longer than that, so they must nearly all have
asked it. 32 machines had hinted at this with a task that waited 3.8 s, which I overlooked.

| Option | |
|---|---|
| A fixed tree of hosts | A dead host starves its subtree, unless there is a fallback. Not built |
| Leave out the payloads that every host has | Cures the start, but not a release. Not built |
| **Serve four at a time, and hang up on the rest** | They ask again at the next pulse, of whoever is ahead by then |

On 200 machines again, with the same bundles in 18 minutes, host 0 did not stall. Its worst step was 0.5 s late against 4.1 s, and its
worst task waited 2.4 s against 23.5 s. A second full hour would have cost more machine time than we had.

### 2. The merge expected a start that did not happen

A device carries on from a pause once its tasks have ended, and those were starved. So 170 were still held when the second stall came
12.2 s later, and started once for both. I took that for a fault of the test, and had the merge join the two outages for such a device.

That changes what the referee is told, after a failure, so each version was checked by a reader who had not written it. I thought each
as strict as the original, and none was:

| Version | The rule | What it hid |
|---|---|---|
| a97fe6f | 30 s from each pause to the next outage | A hang of 1,000 s on a host that kept stalling; a device that never came back; a wipe in the gap |
| 885c553 | 30 s from the first pause to the next outage, and the device must start again | A hang of any length across one early second pause, despite that commit's subject; a wipe that was scheduled in the first pause and never ran |
| b228fc6 | The device itself starts within 30 s of the first pause's end | A wipe that was scheduled in the second outage and never ran; a missed release, since the gap no longer counts as contact |

The last fault is in the idea: any join takes contact time away. So the join is gone, and **the hour's verdict stands as failed**. A host
that cannot resume its devices in 12 s is overloaded, and the cure for that is the one above. The readers also found an older hole, now
closed: a wipe that fell due while a host was dead, and lasted past its return, excused a lost version although it never ran.

The hour had passed under the first two versions, and also with all of host 0's pauses left out of the scenario. The 18 minutes had no
stall that we did not cause, so I expect that nothing was joined there. The logs are lost, so I cannot show it.

The first reader's own script also found all 692,755 hashes right, no version lost in 6,727 real power cuts of devices, and all ages within 1.5 ms.

### 3. A waking host bridged the split

The as-run split healed for 0.85 s just as the six paused hosts woke. They read datagrams that had waited in their sockets since before
the split, and so seemed to hear both sides. That excuses no missed delivery, but lets the referee's ideal flood cross, so the limits on T50
and T99 may be too low. Trucks' T99 is 1.153 times its limit, and I do not know how much of that is this. In 071ef2d no old datagram counted as
hearing, but then a network with 4 s of delay counted as split, and a run that had failed reach passed. In fe6ffc3 only those from before a gap in
the host's reading were ignored, but a quiet network is such a gap too: with 10 s of delay a split of 160 s was recorded as 290 s. Now the
read times out, so a gap means that the host stood still. That has run on three hosts over loopback, and not on many machines.

## Still there

86 hosts had over 1% of their steps or tasks late, though no machine averaged over 41%. I think that the load comes in bursts which one core,
shared with the tunnels, cannot take at once. The kernels dropped 191,000 datagrams for full buffers, of 371 million.

In the short run I collected the logs of the 20 machines while their power was cut, so each began a new log. I renamed those to second
lives by hand before the merge.
