# Advances on a budget's refill

This was the design of 0.2.0. [One ledger](ledger.md) replaced it, and that entry says why.

The buckets hold 30% of a budget and gain 70% a day. So a truck that had been idle all day could still use only 15% at once for routine changes.

## Options

Only the last two were built.

| Design | Small changes at once | Why not |
|---|---|---|
| A deeper general bucket | its depth | Each point of depth is lost from the refill, and one long payload takes it all. |
| A debt that the refill repays | any | A day's refill followed by a debt passes the cap. |
| A history of 24 hours, which keeps half of the refill sure | 49% | `busy-cell` missed 3 to 5 releases on each of five seeds. |
| The same, which keeps 30% of it sure (chosen) | 63% | See the costs. |

## The rule

The meter lists what each of the last 24 hours carried. Take any 24 hours that include this moment. What they have carried, what the buckets hold and the sure refill
until their end must fit the budget. What is left may be advanced. For a day after an advance, the rest of the refill comes out of that room too.
A link that has had no advance refills as before.

Small routine changes fill the general bucket, and long payloads must leave them that. A revocation fills the reserve, and only if the buckets cannot finish it and the
room can. So a revocation larger than the budget still stops at 30%, and the three scripts that bound restarts hold unchanged.

## Wrong guesses

- That a payload's length shows whether a change is small. A stream's length includes the part that the device has already. This was corrected together with the
  sure share, so the two were not measured apart.
- That revocations could fill the general bucket too. Frequent ones would then have paid for all that a device relays.
- That status could go on showing what the buckets lack. An advance then raised `BUDGET LEFT`. It now counts as spent until unused refill has made up for it.

## Costs

- When all the room is used, upkeep and the reserves refill at 60% of their pace for up to a day. Routine data has only what they leave.
- While a small change is lacking, other short traffic can spend its advance.
- A file from an earlier release has no history, so it counts as a day of full spending. Room appears as the refill goes unused.
- Radios, beams and links that only serve guests have no advances.
- A truck in `busy-cell` carries about 500 kB in three hours, since it asks both gateways for each change. That was left as it is.
