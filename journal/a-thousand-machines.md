# The fleet on 1,000 machines

`docs/scale.md` has the result. These are the runs that led to it, each of `bench/fleet_day.py` with power cuts and a split. No run was repeated.

| Machines | Minutes | Commit | Devices | Real daemons | Referee | Steps late | Hosts over 1% | Truck C99 |
|---|---|---|---|---|---|---|---|---|
| 32, one issuer, the first relay | 8 | 20bc41b | 11,232 | 65 | passes; nobody eligible | 0.11% | 1 | |
| 4, two issuers, the first relay | 5 | just before f449969 | 1,404 | 10 | passes; nobody eligible | 0.05% | 0 | |
| 264 | 20 | f449969 | 92,664 | 530 | passes | 0.49% | 47 | 6.30 s |
| 1,000 | 20 | 1d4a86d | 351,000 | 2,002 | passes | 0.17% | 20 | 6.72 s |

I took 264 machines in place of 200, because the network opens its tunnels on demand above 256, and that had to be rehearsed. The largest run's logs were merged
twice. The second merge is [stricter](daemons-in-the-fleet.md#the-plausible-failure), and the figures are from it. The smaller runs were judged by the first alone.

On 1,000 machines the 2,000 device daemons activated 9,924 bundles, started 258 times after a fault, and never ended by themselves. They took 226 million hostile
frames, and none made over 53 signature checks. The second revocation reached 1,932 of them. All 30 roadside units of the replaced machines ended with every class current.

## Not explained, or not good

- **Urgent T99 is 1.9 times its limit**, and trucks do not reach it, while T50 is within 2%. An hour of the first relay on 200 machines had 1.15 for trucks. Twenty minutes
  [overstate the tail](two-oddities-at-scale.md), but I did not simulate the same scenario, so I cannot say how much is the relay's.
- The 2 MB bundle reached under half of the trucks that an instant flood reaches early.
- The referee noted 14,128 activations that only hostile devices' frames explain. Those devices know every release at once, and some replay genuine frames.
- At f449969 a roadside unit received four to five times the content of a large bundle, since each wire forwarded the same leaves.
- 99 of the 105 hosts that rejoined had over 1% of their tasks late, and no other host had. I think that they prepare hostile frames for every missed release at
  once. One replacement had 28% of its steps late, at a quarter of its core, and I did not find why.
- The scenario is `day`, whose radios take turns. The fleet cannot model collisions.

## The earlier advice

On 28 machines, 2,507 devices a core at speed 2 made 69% of the steps late, which is why the manual says about 350. One core has carried 352 devices through six
hours at speed 4. With the first relay, the fleet and the simulator agreed on the default `day`: C50 0.21 and 0.19 s, C99 4.81 and 5.38 s, T50 780.8 and 779.7 s.
