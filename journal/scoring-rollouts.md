# Scoring rollouts

The referee knew one version for each bundle, and every device was owed every bundle. A rollout has two versions in each statement, several
statements, and devices that must not have it. [docs/lab.md](../docs/lab.md#rollouts) has the rules.

## Choices

- **The terms come from the scenario.** Had the record given the signed terms, an issuer that signed the wrong audience would have passed.
- **A stage is scored on the devices that it adds.** Earlier members have a contact of zero, and would flatter a promotion.
- **The promise `rollout` appears only beside a rollout,** so every other report stays the same, byte for byte.
- **Lateness breaks no promise,** since a truck with no link has no holder contact. The case `scheduled` holds T99 to 3 s instead.

## A wrong guess: who is a holder

Every device carries a staged bundle, so at first any device with either release of the statement counted as a holder. But a truck that hears only the statement
activates the general release at once, and has nothing to give. Its neighbours were charged for that contact.

| A stage's holder | Members' C99 on `day-staged`, seed 4: a 400 KB patch | A new 2 MB |
|---|---|---|
| has either release active | 395 s | 536 s |
| has the staged payloads, by the event `carried` | 64 s | 13 s |
| The same bundles, not staged, on all trucks | 64 s | 70 s |

The second row is also of a later beam schedule. The second rule is the more lenient, and a product that carried nothing would show only in T50. That is 1,235 s against a limit of 1,052 s.

## The staged day

`day-staged` is `day-real` with four bundles at 5%, each promoted an hour later. No truck outside a stage activated it, and no eligible truck missed a stage or a promotion.
The trucks' C99 after a promotion was at first 61 s on seed 4, and 2.5 s if only radio contact counted. Of the 75 trucks that needed over 5 s, 68 had heard the
beam for over 5 s without getting the statement. [The beam now repeats it](rollouts-on-the-links.md#the-beam) for `VERDICT_S`.

| Seed | Revocations' C99: no stages | `VERDICT_S` of 0 | of an hour | Promotions' C99, pooled: 0 | an hour |
|---|---|---|---|---|---|
| 4 | 3.71 | 4.11 | 4.14 | 17.7 | 5.54 |
| 5 | 4.23 | 4.29 | 4.48 | 12.0 | 4.86 |
| 8 | not run | 4.19 | 3.93 | 13.8 | 8.40 |
| Mean | | 4.20 | 4.18 | 14.5 | 6.27 |

So the hour stays: it costs revocations nothing that three seeds can show. A promotion still misses its 5 s.
Seeds 1, 2, 3, 6 and 7, and a run of 24 hours, were stopped because they took too long.
