# What broke when the real fleet grew

The plan was 4 machines, then 32, then 70,200 devices on 200. The machines were not to be had: two requests for 32
failed, a third try gave 28, and a request for 198 more failed. So all 70,200 devices first ran
on 28 one-core machines, at speed 2 and commit 717008f. That run broke reach: 79.06% of 2,288 for the 2 MB bundle, and 99.84% for the
revocation, with a truck C99 of 78.7 s and 69% of the steps late. Sections 1 to 4 are about it, and
`two-hundred-machines.md` is about the runs that followed.

A later attempt got no machines at all. Five requests in 85 minutes, for 32, 4, 32, 28 and 4, were refused.
`overloaded-hosts.md` has what was then learned on one machine.

## On one machine

The fleet passed the referee on its first run. Trucks' C99, at about commit 33ccf3b on a loaded machine:

| Case | Speed | `fleet` | `sim` |
|---|---|---|---|
| `yard` | 3 | 4.39 s | 4.02 s |
| `pass-50kb` | 7 | 0.79 s | 0.78 s |
| `flood` | 3 | 4.36 s | 4.32 s |
| `saturation` | 3 | 3.64 s | 3.60 s |
| `dependent` | 3 | 3.29 s | 3.19 s |
| `liars`, before the node's fix for them | 3 | 36.05 s | 36.00 s |
| `churn` | 20 | 10.36 s | not compared |

Speed is not free. `yard` gave 8.64 s at speed 20, because a solve or a sync takes 20 times the scenario time.

32 hosts on one machine, with 4,680 devices, passed through kills, pauses and a split, with a truck C99 of 0.73 s.

On the default `day` at speed 8, C50 was 0.76 s against the simulator's 0.20 s. I think that the fleet is the one
that is wrong: 9% of its steps were late, with a load average over 100 on 32 cores. One hour at speed 4 had 0.2% late,
and gave 0.23 s against 0.12 s. I guessed that syncs made up the rest. With the directories in memory it was
0.19 s, so they are only a part.

## 1. Hostile frames stopped the event loop

With 351 devices on one core, the host recorded a pause of 2.8 real seconds that nobody had asked for. Hostile
behaviours prepared their frames on first use, on the loop, and for an 8 MB bundle that takes seconds. Commit
3893e19 rehearses each behaviour on another thread first. The worst lateness in that test went from 0.95 s at
speed 6, besides the pause, to 0.35 s at speed 10 with no pause.

Four real machines, still without that change, passed the referee through two power cuts (one of the issuer's
host), a pause and a split.

## 2. CPU, in the first wave over the wires

This is what broke first on 28 machines. I had reckoned on 0.6 of a core, from a run of 351 devices with no network.
The processes took 0.5, but the tunnels and stolen time took the rest. 58% of the roadside wires cross hosts even
on 200 of them, and each carries every bundle.

I had also made it worse. Commit 33ccf3b gave the workers a nice value of 15, to keep the loop on time. On a full
core they were starved, and the first release, of 2 MB, took 266 s to reach 99% of the roadside units. The
simulator takes 3 s with 20 of them. At 926 s I changed the running workers to 5, which commit 7117561 keeps. The
three small releases that followed took 25 to 37 s. They are smaller, so this does not measure the change.

## 3. Memory

A host began at 232 MB, and grew by 100 to 200 MB a real minute while the large bundles spread. That is at most 1.5 MB
a device, well inside the 8 MB allowed, but there were seven times too many devices for 4 GiB. I killed and
restarted three hosts before their machines ran out. They rejoined within 31 s of scenario time. I did not find out
which part of the growth is partial payloads, the shared cache, or queued work.

## 4. Reach

479 of 1,088 eligible trucks missed the 2 MB bundle, and 384 of them never got it. Lateness is the obvious suspect,
and the same hour with 1,170 devices reaches 100% in both `sim` and `fleet`. But these trucks were not short of
airtime. Medians over all releases:

| Trucks | Received | Symbols accepted | Duplicate symbols | Solves |
|---|---|---|---|---|
| that missed it | 12.7 MB | 5,193 | 19,568 | 6 |
| that got it | 26.3 MB | 6,491 | 10,924 | 10 |

So they may have stalled on a last block while their neighbours repeated what they had. Slow minting on starved
hosts could cause that, and so could a flaw in the node. The run came before a fix for starved blocks among many
holders, and it has not been repeated.

The duplicates go with hostile company. Of the trucks that accepted over 4,000 symbols and never activated the bundle,
the 556 that heard no hostile frame had a median of 32 duplicates, and the 1,035 that did had 16,092. So honest
neighbours alone do not repeat themselves, but that does not say why the bundle was late.

I now think that "not short of airtime" was wrong: `overloaded-hosts.md` breaks reach for the same bundle by overload alone.

## What held

No device showed wrong bytes, went backward or lost a version that it had reported. The merge found all six deaths,
both pauses and the split from the logs alone. It put the split of 200 s at 1,660 to 1,857 s. It also cut
contacts for 49 s in all after the later restarts: a host counts as back when it begins to open its 2,400 stores, but
is silent until they are all open.
