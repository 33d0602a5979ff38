# How much of the fleet has it

## The problem

A roadside unit counted a neighbour as up to date only if every class was, so five trucks with the revocation and an old map
counted as none. It now counts each class from the inventory in a neighbour's first advert.

## Counting a truck once

`bench/coverage.py` runs a day of 150 trucks, and compares three windows of eight hours in five classes.

| | Passes counted in the first window | Largest error against the passers | Against the fleet |
|---|---|---|---|
| Every new nonce | 374 | not measured | 17.8 points |
| Only nonces that were drawn alone | 222 | 8.4 points | 11.0 points |

About 200 trucks really passed. A nonce changes every minute so that nobody can follow a truck, a pass lasts half a minute,
and the unit has updated the truck by then. So many trucks were counted a second time, as current.

Counting only when the unit had been alone would need no change in the frames, but two units within range of each other would
count nothing. Keeping the nonce while in company would let a convoy be followed. So one bit of the nonce says that it was drawn
in company. Devices that stay, as in a yard, are now counted once too.

## What is left

Later builds [measure under 5 points](bugs/coverage-too-high.md). This is how it stood at 11.

The estimate is still high wherever it is off. Up to 4 points come from busy trucks, which pass more often and are more often
current. The rest I did not trace; a stale truck whose first advert is lost may be updated before it is counted, and hostile
trucks are counted but left out of the truth. Letting each truck thin its own arrivals by how often it meets others would remove
the first bias without tracking anyone. It was not built.
