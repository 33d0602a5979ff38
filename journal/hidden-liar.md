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

## The result

`cargo test -p driftcast-lab --test lab no_liar_keeps -- --ignored --nocapture` runs 14 liars on four radios, beside the truck and beside
the holder. These are the worst of seeds 1 to 4 beside the truck, measured before the last rule was confined to slow radios. "Before" is
the worst of seeds 1 and 2, and "alone" of the same two without a liar.

| Radio and MTU | Size | Alone | Named liars, before | After | Frames of two bytes, after |
|---|---|---|---|---|---|
| 3 Mbit/s, 1400 | 600 bytes; 400 KB | 0.2; 2.1 | never; never | 1.4; 66 | 0.6; 26 |
| 250 kbit/s, 700 | 600 bytes; 100 KB | 0.5; 6.2 | 312; never | 10; 107 | 1.8; 119 |
| 19.2 kbit/s, 200 | 600 bytes; 20 KB | 4.6; 24 | 67; 115 | 30; 115 | 20; 507 |
| 4 kbit/s, 340 | 600 bytes; 4 KB | 16; 31 | 192; never | 104; 212 | 118; 441 |

So a transfer can take 30 times as long as without the liar, where physics asks for 2.5. The spells of whole frames, the fixed number
of slices and short leases take the rest.

## What failed

- **A device that believed at once that it was chopped.** Honest crowds sound the same for a while. `duty` went from 8.7 to 39 s, and
  `big-yard` from 18 to 27. The verdict must now stand for 20 s.
- **Counting only the short gaps.** A unit among many honest hidden holders then missed its ten minutes. Short gaps must now outnumber the others.
- **Limiting the backoff of requests by the holder's crowd** changed nothing. I had blamed the backoff, but the requests were being suppressed.

## Still open

- A holder whose budget is spent sends no slices, so that a liar cannot make its reserve pay several times over.
- Survey seed 900942 still misses 4 to 6 of 97 devices with an ordinary release. In the run with 4, all were in the two zones of the liar
  that sends 50 frames for each genuine one. It was not traced further.
- The `edge` and `door` arenas and the liar that asks for 20 large bundles have [other](bugs/greedy-liar-spoils-a-pass.md)
  [causes](bugs/worn-payload-crawls.md), and still fail.
