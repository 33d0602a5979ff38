# A spent truck could pay for probes, and never for the handshake

- **Found by** [the fourth independent check](../independent-check.md#the-fourth-check), on seed 52.
- **How it showed.** A truck with a budget of 1 MB lacked a revocation for 17 minutes. With 547 kB shown as left, it was billed about 200
  bytes a minute, and logged that its two gateways answered only with challenges.
- **Cause.** While upkeep is scarce, probes have a trickle of 1.2 bytes a second, of which 64 can be saved up. A handshake is a probe, an echo
  and a poll, of 37 bytes each. Only the first echo was paid from the rest of upkeep. If that was lost or refused, each probe took the trickle, and its
  echo was refused. The same befell the knock that follows a probe. And whoever was asked first took each byte, so dead peers hid one that answered.
- **Fix.** A try is paid for whole. Its later frames are *sequels*, which put the probes' share into debt and so delay the next probe. They overdraw
  upkeep by at most one large frame, for which the refill already allows. The reserve pays for the echo of a challenge that an urgent frame has drawn.
  A link's polls, knocks and lookups take turns, and the one that has waited longest goes first.
- **Test.** `driftcast/src/link/udp/budget_tests.rs`, and `the_rest_of_a_try_overdraws_upkeep_...` for the cap.
- **Cost.** A handshake that fails delays the next probe by a minute at 1 MB. Six hours of them send 50.6 kB, and sent 49.8.

The tests give the seconds until a gateway lets the truck in, over 20 seeds. The parts of the fix were not measured apart.

| Gateways | Before | After |
|---|---|---|
| Two | 419 to 659 | 0 |
| Two, which each lose the first echo | 480 to 2,856 | 61 |
| Three dead ones, and one that answers | 190 to 2,100 | 122 to 215 |
| A dead one, and a name whose first address is dead | 2,136 to 3,012 | 62 |

The real programs were also run once in each state below. The truck had no bundle, and a budget's file that showed about 548 kB left. One of
its two gateways ran 3f2bd40. Before the fix it logged the same as in the check, and was billed 140 to 180 bytes a minute where it never finished.

| Upkeep left | Echoes lost | Seconds to the revocation, before | After |
|---|---|---|---|
| 0 | 0 | 479 | 0 |
| 0 | 2 | 715 | 179 |
| 200 B | 2 | over 1,100 | 10 |
| 1,000 B | 2 | over 1,100 | 1 |
| 1,000 B | 4 | over 1,100 | 138 |

## Options that lost

Neither was built.

| Option | Why not |
|---|---|
| Probe only when the echo and the poll are affordable too | Another peer's probe can take the bytes before the challenge comes. |
| Pay for all probes from the locked reserve while a revocation is lacking | A truck out of coverage would spend what the revocation needs. A wiped one does not know that it lacks any. |

## Wrong guess

That the wipe, the restore or the gateway of 3f2bd40 was needed. The tests have none of them.

## What is left

Those states had the locked part of the reserve. So had 16 more, with up to four echoes lost and clocks that ran 20 times as fast, which took 9 to 442 s.

With that part spent too, the truck is let in as soon, but a revocation of 1,538 bytes took 916 to 1,783 s in five such runs. The reserve's refill
of 2.8 bytes a second would pay for it in a computed 550 s. A list of the frames showed that the truck goes on reporting to each gateway meanwhile, at 96
bytes each time, although it can ask for no symbol yet. Holding those reports back was not tried.

[Advances](../advances.md) now pay for such a revocation while the last 24 hours leave room. `spent_truck_is_late_for_a_small_revocation` goes on until that room is spent too.
The sure refill of 1 MB then brings a computed 1,450 bytes in ten minutes, which is too little.

[One ledger](../ledger.md) ended that, and the script holds. Probes now have a claim of their own, which the rest of a handshake may overdraw, so the trickle has gone, and no echo has to be earned.
