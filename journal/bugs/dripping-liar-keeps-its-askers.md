# A liar that dripped symbols kept its askers from asking anyone else

No script. It was seen in the simulator only.

- **Found by** CI's cases, and traced by a model that compared two builds.
- **How it showed.** `muzzle-1mb` took 13.8 s on seed 1, against a target of 11. For 7 s no truck sent a request, and the holder sent no symbol.
- **Cause.** The liar sent a few genuine symbols, and requests that chose its own label and were not open. Each truck wanted more
  senders, but took those requests for its own, with no deadline. No holder volunteers for a closed request. That rule is in c62db97 too.
- **Fix.** While an asker wants more senders, closed requests stand for its own for at most a patience, or half of one for an urgent transfer.
- **Test.** `a_liar_that_drips_symbols_...` in `driftcast-core/tests/core/radios/queues.rs`.
- **What failed.** The test first passed without the fix, since a truck in a small group sends its request with each advert. The liar
  must pose as a crowd too. Never taking a closed request for an open one was quicker here (at most 7.9 s on 20 seeds), but one seed
  each of `crowd-real` (11.3 s) and `sensor-yard` (40.1 s) then missed a ceiling. That may have been chance: the same seed of `sensor-yard` takes 41.2 s with the
  present fix, and without it.
- **Still open.** An open request that the holder cannot hear still stands for the asker's own. That is from reading, and was not tried.
- **Cost.** At most one more request in a patience from each such asker.

Any change to the relay or the issuer can deal each seed afresh. These are C99 in simulated seconds.

| Build | `muzzle-1mb`, seeds 1 to 10: median, worst | Seeds 11 to 20: worst | Ordinary release of `sleepy-sensors`, seeds 1 to 20: mean, worst |
|---|---|---|---|
| c62db97 | 6.5, 7.2 | 10.4 | 82, 97 |
| d58dada | not run | not run | 86, 125 |
| d51099c | 6.8, 16.5 (three over 11) | not run | 90, 126 |
| With the radios' backoff | 6.9, 13.6 | 11.5 | 103, 127 |
| With this fix too | 6.8, 10.6 | not run | 124, 97 and 107 on seeds 1 to 3 |

So c62db97 was better in both cases. No commit was found that made the liar's hold more likely, and the samples are too small to show
that one did. `sleepy-sensors` is clearly slower with the backoff. The smaller rise before it was not traced.
