# A liar that the holder cannot hear

Times are simulated seconds, with carrier sense and 20% loss. A truck hears a holder and a liar that has a tenth of the air. "Never"
means not in ten minutes.

## Three causes

1. **Collisions at the truck.** At 3 Mbit/s `greedy` sends about 85 bytes on the air, and then leaves a gap of nine times that. A full
   frame takes 1,460, so nearly every one is hit. In a trace, 9 of 2,108 arrived.
2. **The liar spoke for the truck.** A neighbour's advert or request stood in for the truck's own, though the holder never heard it. Beside
   `echo` the truck was silent for 21 s at a stretch, and on a slow radio for over a minute.
3. **A made-up crowd slowed a sensor's requests**, so that it never chose a sender and got only probes.

## What physics allows

These figures are computed. Let a frame's overhead be h bytes. A liar with a tenth of the air leaves gaps G of at least 9h on average.
A frame of F bytes on the air fits with a chance of 0.9 (1 - F/G), and carries F - h. The best F is the geometric mean of h and G. That
leaves 40% of the link against the shortest frames, so a tenth of the air is not jamming. At half of the air G is h, and no frame fits.
That is jamming, which no relay can beat.

## Options

| Option | Verdict |
|---|---|
| Smaller symbols | Not built. Their size is signed, so every link would pay for it |
| Plain fragments, as in 802.11 | Not built. Without an acknowledgement for each, a regular liar hits one fragment of every frame |
| **Coded slices of any long frame, for a device that says it is chopped** | Chosen. It serves statements and requests too |

Slices take only every other spell, since a liar can claim to be chopped and 3f2bd40 cannot read them.

## What each change gains

Each row adds to the one before. These are seeds 1 and 2 at 3 Mbit/s, before the test for being chopped was narrowed.

| Change | 400 KB, `greedy` | 400 KB, `echo` | 600 bytes, `echo` |
|---|---|---|---|
| None | never | never | never |
| Slices | 31, 39 | over 100 | over 100 |
| Nobody stands in for a chopped device | 37, 34 | 35, 34 | 1.0, 0.5 |
| Each frame has its whole proof meanwhile | not run | 23, 23 | 1.0, 0.5 |

At 19.2 kbit/s `echo` leaves room for full frames, and 20 KB still took up to 497 s on 23 seeds and never came on one. So nobody stands in
either when a holder says that it hears less than half of the device's crowd. The worst of those 24 seeds then took 120 s.

## When the help starts

The first fix, "Send slices to a device that a hidden liar leaves no room for full frames", helped any device that had been chopped for 20 s. It took `stacks` past its
ceilings on seeds 2 and 3, where the revocation's T99 was 3.04 and 3.20 s and the 6 MB took 463 and 553 s. That was no chance: **the help fed itself.**

In the idle yard some trucks had been judged chopped before the release came. Without the help, their verdict lapsed as honest traffic
began. With it, their slices and requests chopped their neighbours. These are the chopped trucks of seed 3, of 120:

| Seconds | 20 | 40 | 80 | 160 | 240 | 320 |
|---|---|---|---|---|---|---|
| The verdict is only counted | 16 | 0 | 0 | 0 | 0 | 0 |
| It is acted on | 16 | 38 | 39 | 42 | 29 | 6 |

So the help is now a last resort, for a device that is *starved*. [The specification](../docs/relay.md#slices) has the waits. On ten seeds without the help, verdicts stood until trucks had
waited up to 70 s for the 6 MB, so 20 s would not do for ordinary payloads. The table has the time at which the last truck has the 6 MB, on the three
seeds whose verdicts stood longest.

| Rule | Seed 6 | Seed 8 | Seed 9 | Verdict |
|---|---|---|---|---|
| No help | 367 | 394 | 403 | |
| The verdict must stand without a break ("Ask for slices only when starved") | same | same | same | By reading, a liar could start the wait again with one burst of long frames |
| Breaks only pause the count, long frames end a verdict only if they are useful, and a device stays starved | 708 | 706 | 880 | Far worse |
| That, but neighbours still stand in | 546 | 571 | 603 | So slices do most of the harm |
| That, but without slices instead | 399 | 444 | 520 | |
| Breaks and useful symbols count against the wait ("Count chopped time across lapses, less what full frames have brought") | same | 506 | 687 | Weights of 2 to 16 for a break did not cure it, nor did waiting for an offer |
| **That, and any long frames that fill an eighth of the air end a verdict** | same | same | same | Chosen. Weights of 2 to 1,000 all give the same |

"Same" means that the record is the same byte for byte. With the chosen rule, that holds on seeds 1 to 10.

On a slow radio the wait is a trade. Honest holders that cannot hear each other chop a unit too until they have backed off, and their slices drown each other out. The honest
figures are for 32 such holders at 9.6 kbit/s, on 16 seeds. The liar's are for 4 KB at 4 kbit/s beside frames of two bytes, on 10 seeds.

| Wait | 20 s | 40 s | **60 s** | 80 s | No slices |
|---|---|---|---|---|---|
| Honest holders, worst | 798 | 566 | 516 | 516 | 516 |
| The liar, worst | 382, on 4 seeds | 535 | 540 | never | not run |

A holder beside the liar lacks nothing, so it is never starved unless it hears that a truck differs. With 58 classes the truck's advert is too long for the gaps. So a device whose neighbour has
differed for two minutes leaves a long inventory out of one advert in four. A revocation then takes about 140 s.

## The result

`cargo test -p driftcast-lab --test lab no_liar_keeps -- --ignored --nocapture` runs 14 liars on four radios, beside the truck and beside
the holder. These are the worst of seeds 1 to 4 beside the truck, and the larger release is urgent on two of them. "Before" is
the worst of seeds 1 and 2, and "alone" of the same two without a liar.

| Radio and MTU | Size | Alone | Named liars, before | After | Frames of two bytes, after |
|---|---|---|---|---|---|
| 3 Mbit/s, 1400 | 600 bytes; 400 KB | 0.2; 2.1 | never; never | 1.7; 152 | 21; 153 |
| 250 kbit/s, 700 | 600 bytes; 100 KB | 0.5; 6.2 | 312; never | 58; 184 | 64; 168 |
| 19.2 kbit/s, 200 | 600 bytes; 20 KB | 4.6; 24 | 67; 115 | 57; 126 | 84; 431 |
| 4 kbit/s, 340 | 600 bytes; 4 KB | 16; 31 | 192; never | 146; 315 | 194; 540 |

After its wait, a transfer can take about 20 times as long as without the liar, where physics asks for 2.5. The spells of whole frames, the fixed number
of slices and short leases take the rest.

`slices_beside_earlier_program.py` runs real programs at 100 kbit/s. Bundles pass each way between a slicing holder and 0.2.0. [A false claim once took more than its share](bugs/false-call-for-slices-takes-most-of-the-air.md),
and that entry has the later figures for the slow radios.

## What failed

- **A device that believed at once that it was chopped.** Honest crowds sound the same for a while. `duty` went from 8.7 to 39 s, and
  `big-yard` from 18 to 27. No wait is now shorter than 20 s.
- **Counting only the short gaps.** A unit among many honest hidden holders then missed its ten minutes. Short gaps must now outnumber the others.
- **Limiting the backoff of requests by the holder's crowd** changed nothing. I had blamed the backoff, but the requests were being suppressed.

## Still open

- The help still feeds itself once it has started in a crowd, as the rejected rules show. A liar can start it there in 20 s, with short frames and a false digest.
- A liar that ends the verdict for half of the time keeps the help from starting. Bursts of long frames between short ones would need about a tenth of the air. That is computed, and the lab has no such liar.
- Honest hidden holders also pass for holders that do not hear the crowd. With 16 of them at 9.6 kbit/s, a unit's mean time on 16 seeds rose from 184 to 221 s. With 32 it fell from 294 to 265.
- Of the 64 runs with honest hidden holders, one takes 679 s. It did so without any of these rules too, and another then took 629 s.
- A holder whose budget is spent sends no slices, so that a liar cannot make its reserve pay several times over.
- Survey seed 900942 still misses 4 to 6 of 97 devices with an ordinary release. In the run with 4, all were in the two zones of the liar
  that sends 50 frames for each genuine one. It was not traced further.
- The `edge` and `door` arenas and the liar that asks for 20 large bundles have [other](bugs/greedy-liar-spoils-a-pass.md)
  [causes](bugs/worn-payload-crawls.md), and still fail.
