# One stream for every lag

## The problem

On `sat-feed` a third of the trucks ever caught up. The log was cut into an open segment of 8 KB and sealed ones, and
three things went wrong together:

- A truck more than 8 KB behind needed a sealed segment, which had an eighth of the beam or less.
- Each release recoded the open segment and often merged others, and a device evicted every symbol of a payload that
  no release named any more.
- The empty version restarted the log, so the next release cost 140 KB.

The same eviction stranded two-way relays: a holder dropped steps before it had made the merged segment from them.

## The options

All on the beam of `sat-feed`, in the model `bench/designs/beam_rivals.py` of commit `f002692`. **The rival was only
modelled, not built.** Each design pays the same for statements and proofs, and the rivals get the best of six share
rules, chosen afterwards. The model gives 16 / 72 for the stream, where the simulator gives 14 / 76.

| design | C50 / C99, s |
|---|---|
| **one stream, with symbols that outlive a release** | **16 / 72** |
| one stream, starting again at each release (RaptorQ with a longer open segment) | 16 / 140 |
| fixed segments of 12 steps | 42 / 248 |
| fixed segments of 4 steps | 52 / 320 |
| every step, and direct patches over 4 and 16, at the sizes of id lists | 374 / 810 |
| the same, where 48 steps shrink to 22/81 as on the road feed | 276 / 654 |

A listener to the rival can use only the payloads that it lacks, and waits for the slowest of them. Direct patches are
smaller, but each fits one starting version, so they divide the beam further. Longer segments are better, and the
limit of that is the stream. Direct patches would still help two-way links on feeds that rewrite the same rows.

## What was built

**A random linear code over GF(256).** GF(2) would cost 1.6 extra symbols, which is most of a step. The coefficients
are seeded by the payload's digest, so no two releases repeat an equation.

The design note expected a part-filled symbol to cost one more unknown for each release. It need not. Bytes a multiple
of the symbol size apart form a system of their own, so the solver works on bands of columns, one for each place where
a release ends. A listener needs exactly `ceil(lacked / T)` leaves from any mix of releases. On a fixed grid a step of
403 bytes would have straddled three symbols of 208 most of the time, and now takes two.

Old symbols needed no new file. A superseded partial payload is simply not evicted, and its journal is checked against
its own release at each start.

| payload | whole tree | one sheaf | solve one step | solve all |
|---|---|---|---|---|
| 1.6 KB | 0.35 ms | 0.14 ms | 0.02 ms | 0.01 ms |
| 51 KB | 15 ms | 1.2 ms | 0.08 ms | 1.0 ms |
| 128 KB, symbols of 208 | 53 ms | 3.4 ms | 0.3 ms | 24 ms |

That is one core with AVX-512, on a busy machine. The simulator charges linear jobs by these ratios.

**The checkpoint goes in front of the stream**, up to 128 KiB. Everyone must solve for all of the stream that they lack,
so it has to be a version that they have passed. It therefore trails the newest version, and devices make it from the
old one. The price is a cliff for whoever is behind it. The first limits (75 KiB, keeping a third of its size as log) broke
promise 4 for newcomers to 83 KB, and gave ratios of 3 to 10 on five of 40 drawn fleets. With 128 KiB and two thirds,
those five were all within 1.4. The survey's fleets are not the cases.

**Undoing is a gap in the log.** The options were a base pointer in each step, or keeping old bundles on each device.
A pointer leaves the undone step in the stream, where everyone must solve for it. Old bundles double the flash writes.
With a gap, a rollback is the old release's delivery again, and a device rebuilds it from the checkpoint and steps that
it holds anyway for its neighbours. It only has to keep two former checkpoints. Steps keep their format.

**History is named by position, not by payload.** One index says where each log byte is held. A former release stays
while it has something that no newer whole payload has. That one rule replaced the `spare` release, and fixes the
refetching and the stranding. A lease on what neighbours are fetching lets a newcomer finish in a storm.

**A long replay runs in slices**, which leave their version in memory. A new release goes on from it, and the checkpoint
can overtake it.

## Each change by itself

Truck C50 / C99 on seed 1, in the simulator. [beam-cycles.md](beam-cycles.md) has the link's part.

| | `sat-feed` | `sat-newcomers` |
|---|---|---|
| 5574b7b | a third ever catch up | C99 535 |
| the new link with the old log | not run | 3.5 / 2,442 |
| the new log, with earlier releases' symbols ignored | 14.9 / 205 | |
| all of it | 14.6 / 81 | 4.6 / 173 |

The new link alone was worse for newcomers, as it gives a separate checkpoint less.

| on the real binary | 5574b7b | now |
|---|---|---|
| a newcomer at 50 kbit/s, with a release each second | never | 114 s |
| bytes for each of 100 steps: median, most | the most was over 4 times the median | 2,344, 2,931 |
| 500 steps behind on 8 MB, against a new device | over twice as slow | 4.4 s against 4.4 s |

## Wrong guesses

- Making a checkpoint locally looked always better than fetching it. For a device 500 steps behind it was the same
  replay a second time, and it kept the device from asking for the checkpoint: 22 s against 3 s.
- "Has been tried" lived in the partial payload. Under a tight cap the attempt changed the plan, which evicted the
  payload and so tried again, for ever.
- A lease alone did not save a newcomer in a storm of whole bundles. Its in-between release could be one that nobody
  had any more, and nothing replaced it. Now a superseded release that was making progress does. Nor was that enough
  on a 25 kbit/s radio: the device asked for both releases, each starved the other, and the holder's two leases went to
  ones that had been given up. A whole bundle that has begun to come is now asked for alone.
- One stream was expected to need a per-class record at the issuer. The last 16 releases say everything.

## Left undone

- A listener that is behind the stream's start needs a sealed segment, and loses its linear symbols until it has that.
- A newcomer on a beam starts again when the checkpoint moves.
