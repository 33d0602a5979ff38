# The explorer: a storm, then a calm

## The problem

The benchmark cases put liars on a fast link, with one payload and an MTU of 1,400 B. They passed while the relay
rules still had ways to starve a device for good. We needed scenarios that nobody had thought of, and an answer to
"should this device be up to date?" that holds for any of them.

## Options

- **Judge reach, as the referee does.** Random links are often too slow for any protocol, so most failures would be
  the link's. Not built.
- **A model of the protocol that predicts each delivery.** It would be a second protocol to keep in step. Not built.
- **Anything goes for a while, then a link that could carry everything in 20 s stays up for 600 s.** Chosen. Safety is
  the scorer's own audit, so the explorer has no checker of its own but the last status of each device.

Failing scenarios are cut down by dropping one part at a time. Most came down to one hostile device, two or three
bundles and the calm, which made the cause plain from one trace.

## What it found

Each has a story in `tests/explored.rs`, and each story fails at d0c3694.

| Finding | Cause |
|---|---|
| Beside a greedy device, 2 KB of urgent data was not served in 400 s | A stream kept the debt of one frame sent at the lowest rank. |
| A black hole held up 2 KB for 437 s at 4 kbps | Its voice ended each stream before the first frame, and its nonces made askers speak rarely. |
| The only holder sent 762 statements and 65 frames of symbols in 600 s | False inventories made every device spend its own eighth of the link on answers. |
| 10 KB did not cross a lossy 8 kbps wire with an MTU of 9,000 B | Every timer was a multiple of the airtime of a full frame. |
| 250 KB missed 600 s on a 200 kbps beam | An urgent release of 152 B took 93% of it. |

It also found a fault in the simulator: a pause during an activation recorded the new bytes under the old version.

It missed one bug, because its disks never give a passing read error: one failed read marked a release as unbuildable
until the next restart. That was found by reading, and `tests/bad_disks.rs` now fails a real node's disk at every
operation of three updates.

## The long run

`driftcast-lab explore --count 20000` ran once, on the product at eaecdca with the explorer of 8081505, in 108
core-minutes. That explorer still sped up every calm beam, and never gave an issuer both a wipe and a clock step. Six
seeds failed. No device showed wrong bytes, went backward, lost a version or passed its cap. The first five were
then fixed in 7ca8ae3, and their cut-down scenarios pass; the last is dealt with below.

| Seeds | What happened |
|---|---|
| 2963, 3574, 19376 | An impersonator's urgent wants for a small payload keep every holder of it sending, and an ordinary bundle of 5 to 17 KB misses 600 s at 4 to 17 kbps. Traced for 3574; the others have the same shape. |
| 15733 | A wiped device beside a black hole at 4 kbps activates nothing in 600 s. In a like case, traced, it had the payload but never asked for the fresh heartbeat that it needed. |
| 4657 | No liar, 4 kbps and bursts of loss: a device that lacked two symbols was sent several and used none. Their proofs were short, and probably ended at nodes that it had lost. |
| 18413 | The issuer signed one version twice. Two publications were asked for within one centisecond, with a wipe between them, and the harness dates the second from when it was asked for, which is a clock set back. |

A second run, at 39f719c, was stopped after about 10,000 seeds. Three had failed. Two were looked into, and
were like 18413. The harness now dates queued publications a centisecond apart. A review of that change
found that it hid a real fault: on a memory file system, real commands reach 110 to 330 publications a second, the counter
runs up to 1.4 s ahead of the clock, and a wipe then reused 5 versions of 5. `issuer publish` now waits for the clock to
pass its version before it returns.

A third run of all 20,000 seeds, at 460116a with the tightened explorer, had no failure.

The five stalls came down to four rules, and each has a test in the core's `tests/core/stalls.rs`. With one rule switched
off, its test fails and the other three pass.

| Rule | Seeds | Its test, without it |
|---|---|---|
| An urgent stream that never pauses loses weight | 2963, 3574, 19376 | 598 s for 70 s of airtime; the limit is 400 s |
| A slow link's offers are at most minutes apart | 15733 | no offer in ten minutes |
| A wiped device asks for a fresh heartbeat | 15733 | still waiting after 60 s beside a holder |
| A resumed stream starts with a whole path | 4657 | fewer than the two symbols that it asked for can be checked |

## Rotations

A rotation gives a bundle a second version, which the referee's record cannot express. We added two events that only the
lab's scorer knows, `resigned` and `stolen`. A revocation with no thief would test little, so the thief is real: it copies
the issuer's directory, forks each log, and signs a huge version that devices activate. Adding these draws changed what
every seed stands for, so the seeds above no longer replay.

| Run | Seeds | Failures |
|---|---|---|
| The first draw, before b0c9cf6; stopped by its time limit | 0 to at least 2253 | 818; and 639, 1612, 2178 and 2253, which are in the next section |
| With the beam's fix, and no wipe of the issuer after a theft | 0 to 5999 | 4336 |
| b06db2c | 6000 to 8999 | none |

- **818.** After four rotations, a device under a 4 kbps beam got one root every four minutes and no bundle in ten. Only
  the newest root had a young root's 10%, and the three before it shared 2%. Now each young root has it, up to 30% in all
  (5e6c46d). Roots older than six hours still share 2%, so a device that is several old rotations behind, and has only a
  slow beam, can still need over ten minutes.
- **4336** had no rotation. A wiped relay with its clock in 1971 could not activate, so it counted as behind for ever, and
  fetched only the checkpoint. Its neighbour asked it for the patch for an hour. Such a relay now fetches for others too
  (b06db2c). The neighbour did not try the dearer route by itself until [later](#closing-them).

The lab's issuer also lacked the daemon's heartbeat after a rotation. That rule is now in `Feed`, which both use.

## Two more, in 7,000 new seeds

- **31675.** On a 162 kbit/s beam two small payloads came round thousands of times, while a checkpoint got 2% of the
  airtime and missed ten minutes. Shares were relative, and nothing said when enough is enough. Now the surplus is passed on.
- **34083.** A 4 kbit/s radio, 28% loss, a black hole and four rotations. The false crowd added 30 s to each question and
  each answer. One seed says little, so I ran the cut-down scenario with 200 or 300 others:

| Change | Runs that miss ten minutes |
|---|---|
| None | 25% |
| Send an inventory at once after learning a root | 25% |
| And shorter backoffs for beacons only | 29%, although seed 34083 itself then passed |
| The inventory, and every backoff held to 2 slots or 1 s (chosen) | 5.5% |

What is left is the two minutes that a device may stay silent in a crowd. Halving that would double the idle airtime of
a real crowd on every slow radio, so it stayed. The rest was [fixed later](#closing-them), in another way.

## And two in the next 5,000

- **43184.** On a 4 kbit/s channel an impersonator gave every device something to answer at each of its turns, and answers
  went before beacons. The limit on answers is an eighth of the airtime for each device, and each of seven had only a
  seventh. So a truck that was behind hardly ever asked. An overdue beacon now goes first: with 40 other seeds, 16 failed before
  and none after.
- **43710, fixed [later](#closing-them).** A 4 kbit/s wire with bursts of loss lost about twenty frames in a row, in one direction, and then ten
  in the other. The model counts a burst in frames, and a stalled slow wire sends about two a minute, so that took the whole
  ten minutes. Faster tries would help, at a cost on every slow wire whose peer lacks the payload.

## And four in the next 10,000

Seeds 51781, 54428, 55423 and 58673 fail at `5e42641`. All are one-way beams of 4 to 17 kbit/s, on which a checkpoint of 5 to
19 KB got only a few percent of the bytes while small patches came round again and again. I counted the bytes by payload,
and traced no further. With 30 other seeds each, the cut-down scenarios failed 8, 30, 3 and 7 times, against 5, 30, 0 and 1
before the beam's schedule and symbol sizes last changed. So that change probably made a marginal case worse.

Passing on the surplus does not help here, since on so slow a beam nothing comes round every 2 s. A longer period, or a larger
share for checkpoints, would take from the patches that decide `day` and `sat-patch`. That guess was wrong:
see [a floor by deadline](one-way-schedule.md#a-floor-by-deadline).

## Closing them

Each cut-down scenario was run with other seeds, before (`a0aeb75`) and after (`c105377`). A run misses if any device is
behind after ten minutes. Times are for each run's slowest device.

| Seed | Missed before | Missed after | Median / worst after |
|---|---|---|---|
| 51781 | 8 of 30 | 0 of 300 | 254 / 340 s |
| 54428 | 30 of 30 | 0 of 300 | 237 / 268 s |
| 55423 | 2 of 30 | 0 of 300 | 284 / 380 s |
| 58673 | 6 of 30 | 0 of 300 | 260 / 373 s |
| 43710 | 0 of 300, with a worst of 568 s | 0 of 300 | 75 / 265 s |
| 34083, as in its test | 9 of 200 | 1 of 1,000 | 141 s / missed |
| 61216, new | 38 of 60 | 0 of 300 | 76 / 150 s |

Apart from the beams, these had one cause: timers that count intervals, which are 125 ms on a fast link and 34 s at 4 kbit/s.

- **43710.** A wire whose wants changed made no quick tries at all, and relied on regular beacons. A slow wire now makes 48,
  a quarter of an interval apart. If the peer lacks the payload, that costs about 3% of a 4 kbit/s wire for seven minutes
  after each change of plan or of peer. Metered wires are left as they were.
- **34083.** I had blamed the two minutes of silence. Traces showed two other things. The black hole echoed the truck's digest
  with an inventory, which cancelled the truck's own. And after five quick tries, wants were 134 s apart. A device that has
  signed proof of being behind now ignores such echoes, and slow tries are 30 s apart. Tries that go regardless of neighbours
  are as rare in time as before, so a real crowd still shares them. The price: an honest yard of 30 at 4.7 kbit/s
  fetches 20 KB in a median of 163 s, against 157.
- **No neighbour has the patch.** A timer in the plan would also run while nobody is in range, so the link counts instead: after
  four fruitless wants it adds the other route. The plan admits both from the start, if they fit. The timer was not built.
- **61216** came up in the next 4,000 seeds, and was as old as the rest. Junk with a voice kept five holders quiet. The asker
  took the same junk for symbols whose anchor was yet to come, believed that for 16 intervals, and so never insisted.
  The limits below were tried through a variable that was never committed.

| Unchecked symbols are believed for | 61216: missed; median | The honest yard's median, with 2 and 10 holders |
|---|---|---|
| 16 intervals, or 456 s | 27 of 60; 568 s | 164, 166 s |
| 30 s | 0 of 100; 103 s | 164, 166 s |
| **10 s** | 0 of 100; 71 s | 162, 164 s |
| no time | 0 of 100; 35 s | 230, 195 s |

Since the explorer seldom draws a liar on so slow a link, I also ran a grid at 4 kbit/s and 25% loss: all eight behaviours, two
MTUs, two ratios, and one or four holders of 5 KB. None of 1,536 runs missed, and the worst took 209 s.

- **76654 and 77753** came up next, and also fail at `a0aeb75`. They were 43710 again, on a radio: a device that counted two
  neighbours made five quick tries, and a burst of loss then outlasted one beacon a minute. The 48 tries now apply to any slow
  link with at most two neighbours. With other seeds, neither case missed in 300 runs, before or after, so the evidence is the two
  seeds and a count: about 10 wants in ten minutes before, and at least 35 now. A crowded or metered slow link is still exposed.

| Product | Fresh seeds | Failures |
|---|---|---|
| `bf4e859` | 60000 to 73999 | 61216 |
| `c105377` | 74000 to 89999 | 76654, 77753 |
| a draft of `e2729bc` | 90000 to 91999 | none |
| `e2729bc` | 92000 to 105999 | none |
| `c09428d` | 110000 to 113999 | 111379, an [age that was 2 s short](clocks.md) |
| `5427440` | 114000 to 136999 | none |
| `b526893` | 137000 to 148999 | none |
| `d538591` | 149000 to 152999 | none |

## Where the explorer itself was wrong

These changes were made after seeds failed, so each is listed.

| It expected | Why that was wrong | Now |
|---|---|---|
| A wiped issuer with its clock set back to publish rising versions | Behind its root's date it refuses to sign. Behind only its last release it signs a lower version (4 of 1,500 seeds), which nothing that it still has could detect. Only a rotation avoids it, and that needs the offline key. | Its clock stops short of its last release. |
| An issuer to publish rising versions when it is wiped between a theft and the revocation | Having heard the thief, it signs far ahead of its clock, and the wipe then takes it back to the clock. This is the limit above by another road, and the threat model now says so. Seed 639 was traced; three others look the same. | No theft comes before a wipe of the issuer. |
| Two faults 0.3 s apart to be judged apart | The referee puts a start down to every fault that ends within 0.5 s. | They are 0.6 s apart. |
| Ordinary bundles to cross a beam at its full rate | A young urgent release is meant to take most of it. | If there is one, the calm's beam is 16 times faster. |
| Eight slow hops in 600 s | Holder contact starts afresh at each hop. | 600 s a hop, below 30 kbps. |
| A black hole's announcements to be harmless | An empty or unchanged bundle needs only its statement, so the black hole delivered it, which the referee calls implausible. | It does not announce those. |

## Seven histories and a pair, at 0.2.0

Each of these seeds fails on a build of 0.2.0's lab. All but 639 and 70133 are histories with rollouts.

| Seed | Check | Cause |
|---|---|---|
| 71159 | `age` | A wrong answer, [now fixed](clocks.md). Heartbeats bore out a small step back of the clock. |
| 639 | `pair` | A holder kept two revocations from a neighbour. [It is fixed](bugs/evicted-step-strands-a-release.md#the-step-did-not-come-back-if-its-release-had-a-successor). |
| 70133, 71003, 71202, 71225 | `convergence` | An alarm comes after its remedy. [It is fixed](bugs/rebuilt-issuer-sets-a-release-aside.md). |
| 71103 | `error` | The oracle's mistake, [since mended](bugs/stale-spare-vouched-for-restore.md). A block image set the spare back to before a restore that the directory had recorded. Such a spare cannot show that the directory is the latest, so refusing a routine release is right. |
| 71112 | `terms` | The oracle's mistake, which is still there. |

In 71112 a delegate schedules a bundle for everyone, the date passes, and it schedules another. No machine signs a delegated class's bundle on its date, so the first schedule is still the latest decision.
The issuer takes its bundle for the general one, as [it was designed to](bugs/delegates-past-schedule-swallows-a-publication.md). The oracle demands the general bundle from before that date, which would take every device back to it.
A right check would demand the scheduled bundle there, and forbid the older one. It was left unchanged, so that whoever traced the failure does not also excuse it. This cause comes from reading
`rollout::step` and `check_rollout`, and the signed release was not printed.

## Wrong guesses

- Frames were expected to be the cost of a run. About 60% of it was the patch coder, at 0.77 core-seconds a seed.
  Smaller bundles brought that to about 0.33 (both on a loaded machine). At first four classes in seven had bundles of
  up to 40 KB or 260 KB; now about one in seven has 20 KB or 260 KB, with at most three versions after the start. So long
  runs test large transfers less than the first seeds did.
- Dependent symbols were first picked to avoid 45% of all of RaptorQ's columns, with a limit on how far they could
  help. That gave 331 symbols for a block of 829. Sparing the last few columns, which are in every sum, and taking the
  symbols that avoid the most columns gives over one and a half times the source count, with over half of the work left.
