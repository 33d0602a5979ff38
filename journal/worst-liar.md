# Searching for the worst liar

## The problem

The lab's liars were written by the relay's own author, and an audit found three stronger ones in an afternoon. Any fixed list has
that fault, and goes stale when the frames change.

## Options

| Option | Verdict |
|---|---|
| Flip bytes of overheard frames, as a fuzzer does | Not built alone. The audit's liars each needed two or three fields right at once. It is kept as one edit |
| Hand-written liars only | They cannot be rerun against a changed relay to find something new |
| **Breed scripts of rules: a cue, a delay, and parts that are copied and edited** | Built (b8135b9). A winner is a few lines of a scenario, so it replays and can be traced |

The five behaviours that abuse hints became fixed lists in the same vocabulary, which replaced their separate code.

## What failed

- The first search bred from random scripts, with four runs for each. In 9 of 10 searches it lost to a hand-written liar, since
  one unlucky run of losses looks like a strong script. It now starts from the hand-written lists, and gives a survivor up to
  eight runs.
- Taking the worst of 12 liars on 10 seeds in 5 arenas measures the 99.8th percentile of bad luck. Only each arena's winner is
  judged now, on 30 fresh seeds, and the median is printed beside the worst.
- To beat the rule that the most repeated head is checked first, I made `forge-stamped` send one forgery for each 4 ms. That never
  used up the ration of checks, so it was weaker. One forgery for each instant, with a quarter of the frames drawn at random,
  took `muzzle` from 0.93 s to 1.38 s; the relay also changed between those two runs.

## What it found

Against the new relay as it first landed, with 20 generations. Delays are the median and the worst of 30 seeds.

| Arena | Delay, s | The winning script |
|---|---|---|
| A truck comes upon a holder | 0.49, 1.08 | Stale adverts under ever-new nonces |
| The liar escorts the truck | 0.73, 2.47 | Fresh adverts under ever-new nonces. The false crowd stretches the truck's retries to 0.36 s or more, and a few real losses do the rest |
| Ten parked trucks | 0.38, 2.14 | A request that chooses all 64 labels, so that every holder sends and they collide |
| Ten holders | 0.36, 1.37 | The same, for the patch itself |
| Eight classes, a 10 KB patch, turns | 5.92, 6.47 | Urgent requests for the checkpoint. Streams were ranked by signed length, and the log's stream, which mixes the checkpoint in, is the longer. The holder sent 159 frames of checkpoint and 5 of patch |

A second search, with 12 generations and liars aimed at the payload that holds the last step, found 0.76 and 5.62 s in the first
arena, 1.18 and 4.45 s in the second, and 0.40 and 3.58 s in the third. The first two combine new nonces, a request that chooses
every sender, and one genuine symbol of the patch, repeated. The holder heard ten urgent requests in 5.6 s and answered two.

## What it could not find

An audit then wrote two liars that broke promise 4, and the search had no way to them. Its payloads had one block, its holders
lacked nothing, and it could only repeat a few genuine symbols. It now has nine more arenas, and can mint new symbols of chosen
blocks, choose itself or a sender that it has heard, and drip another bundle.

The named liars alone showed the gap, against the relay before its governor. These are the worse of two seeds, with a tenth of the air.

| Arena | Liar | Delay |
|---|---|---|
| The first five | any of the three below | at most 1.3 s |
| A holder that lacks a bundle | `distractor` | over 9.9 s |
| The edge of a yard; a gate that one truck hears | `greedy` | over 9.3 s |
| 3 MB from one holder, from five, or to a crowd | `half-server` | 5.8 to over 9.7 times |
| 3 MB from two hidden holders | any of the three | 8.8 to over 9.5 times |

A liar must never finish a payload, or it does the holder's work. So it leaves out the last block, and of a payload with one block
it sends only dependent symbols. I first took those to be harmless for every codec. The explorer showed a `distractor` delivering a
whole bundle: any symbols of the linear codec decode, so there it now sends half of what is needed. `dependent` had the same fault.

Minting all of an 8 MB payload's leaves takes 115 MB, so a liar mints a subtree when it gets there, and all liars share it.

## Against the governor

Each row is a liar that the search or a reading of the governor suggested, on the governor as it first stood. `half-server` and
`distractor` now use the first two.

| Change to the liar | Before | After |
|---|---|---|
| `distractor` fills the rest of its airtime with stale adverts, and makes open requests. The holder's answers then seem to use up its share of chatter, which the false crowd has made small | `distracted`: 0.3 s | not in 60 s |
| `half-server` goes round the blocks as a newcomer would need them, and asks for them all, so that its symbols count as help | `muzzle-8mb`: 68 s | 130 s |
| It sends the block that was last asked for | 68 s | 115 s |
| It asks for the one block that it keeps sending | 68 s | 71 s |

The search bred the first in five generations, in the smallest arena. Each figure is seed 1, with the liar written as a script.
