# Delay that is not ours, and frames that are only late

This supersedes the handling of the base round trip in [udp-congestion.md](udp-congestion.md).

## The problem

Three faults had one cause: the window took any rise of the round trip for its own queue, and any shortfall in a report for loss.

- After a round trip grew from 40 to 100 ms, the window shrank until the base expired 30 s later. On 60 modelled changes of rate
  and delay, the worst transfer took 3.4 times its limit.
- Beside TCP in a queue of a second, the model's transfer got 5 to 10%.
- A poll that overtakes frames reports them missing. With 2 ms of scatter at 1 Gbit/s, a transfer took 10 to 50 times its limit.

Figures are from `udp/flow_tests.rs` unless they say otherwise. The losers below were tried on a copy of the model, and have no commits.

## What was chosen

| change | without it | with it |
|---|---|---|
| When delay calls for a smaller window and the rate has fallen too, drain and measure the base. Our own queue costs no rate. | worst change of path: 3.4 times the limit | 1.7 |
| A base that moves shows a rival, and our queue may then be 0.75 of the base (Copa's competitive mode) | Reno keeps 75 to 85% of a 1.2 s queue | 52 to 57% |
| Loss counts only beyond the reordering that has been seen (RACK), and a cut is undone when more is seen | 1 Gbit/s, 2 ms of scatter: 10 to 50 times | 24 times with the margin alone, 1.5 to 3.4 with the undoing |
| The allowed queue covers jitter, and half of the jitter is not taken for a queue | 1 Gbit/s, 20 ms, 1% loss: up to 57 times | within the test's bound on 60 seeds |
| No allowance for chance loss while the queue is too long | 64 kbit/s, 25% loss: cost up to 1.51 | under 1.3 on 10 seeds |
| The rate behind the limit is at most twice that at which reports come | after 10 Mbit/s and 600 ms became 2 Mbit/s and 40 ms, frames waited 5 s | under 0.1 s |

The test of random loss passed on its five seeds by luck: on 60 seeds of its 30 paths, 18 runs failed. It was 5 after these changes.

## What failed

- **Trusting the first round after a drain.** It starts on an empty path, so it overstates the rate, and the next round doubts the
  base again. Frames waited 36 s at 4 kbit/s. That round is now skipped.
- **Letting any later poll set the base** when the first was lost. It includes our queue. Only the first poll on an empty path counts.
- **A poll for that after every first frame** cost a gateway 13% of a small release. The poll now comes where one would anyway.
- **Always allowing the longer queue**, as BBR does, left Reno under a third on two paths, and lengthens every revocation's wait.
- **Probing afresh when the base rises** changed no figure.
- **Pooling rounds before lowering the path's own loss** mended 1% loss at 1 Gbit/s, but left TCP 23% of a five-frame queue.
- **Faster growth for every small window** raised a policer's cost to 1.36. It applies only beside a rival.
- **Cutting by CUBIC's share alone beside a rival** gained little, and raised the cost of a slow lossy path to 1.37.

## What is left

- Beside the kernel's CUBIC in a queue of 1.2 s, a transfer gets 2 to 8% over 40 s. A second TCP flow that starts late gets 11 to 17%
  there, since CUBIC converges slowly. Ours loses its first train or its slow start in the full queue, and takes two round trips a step.
- With a queue of 4% of the path's capacity and a third of the round trip as scatter, a transfer takes 2 to 7 times its limit.
- A CUBIC flow that starts late at 10 Mbit/s, 200 ms and a 48 ms queue gets 30 to 44% in the model; it got 19 to 48% before.
