# Exploring histories apart from links

## The problem

The explorer left out an issuer whose clock is ahead, and a wiped issuer with a slow clock or after a theft, because the
product failed them. It could not draw a copy of the issuer, a restore together with the floor, or overlapping publications
at all, since a scenario has one issuer that does one thing at a time.

| Option | CPU for one story | |
|---|---|---|
| New actions in scenarios, run by the simulator | not built | The scorer compares versions, and has no notion of what an issuer could know |
| A state machine over the real issuer, store and node, with parcels for links | 0.44 s | 70% was Ed25519, on the same few statements |
| **The same, with signature checks remembered** | **0.06 s** | Chosen |

The simulator's seeds lost their exclusions too.

## The oracle

"Never replaced by an earlier publication" cannot hold for an issuer that was cloned below the file system, and waiving every
history with a clone would waive most of them. So the oracle keeps, beside each directory and floor, which publications it
holds, and saves and loses that with the files. A check is waived only for the pair of publications that a machine could not
have known about. Each seed also turns off about half of the kinds of fault (swarm testing), so that some histories have no
waiver at all.

## What it found

In its first 15,000 histories, with the fewest steps for each:

| Steps | Fault |
|---|---|
| Issuer 5 s fast, publish, meet, restart the device, correct the issuer | The age was 3 s low: see [clocks.md](clocks.md) |
| Publish A, B and A again, restore the device's floor | An old floor went unnoticed, as the bundle had the mark's hash. The cache's release now decides |
| Restore the data, fetch again, restore the floor | Recovery listed the floor's release as cached without writing it, so the data had no evidence |
| Rebuild the issuer, meet a device, lose the floor, publish | The heartbeat cached in its own relay counted as having heard the fleet (34 seeds) |
| Publish a century ahead, lose the only device's floor and then its data, rebuild the issuer | The device refused everything below its minimum, and told nobody of it. It now relays that release |
| Sign unheard, restore, set the clock back 49 years, sign unheard | The second loses to the first. Only a rotation could win, so the threat model says so |

Five more failures were the oracle's own. My guess had been that the clock would give most; its exhaustive test had already
taken those, and the rest were in what a disk shows after two restores.
