# Long heartbeats on a lossy beam

A heartbeat of 51 classes takes five frames of 256 bytes. A listener can check each piece only after the one before, and a new heartbeat comes every minute.
[Its share](bugs/beam-starves-heartbeats.md) pays for 14 copies in ten minutes. These are computed chances that a listener gets none at 20% loss.

| Option | Airtime | Listeners with none | Outcome |
|---|---|---|---|
| Each heartbeat once in a row | the same | 0.4% | Replaced |
| A mean of 6.9 arrivals, and not 4.6 | half as much again | 0.02% | Refused. A full beam has nothing to spare |
| Extra heartbeats only from spare time | the same on a full beam | 0.4% there | Refused |
| Keep to one heartbeat for three turns | the same | 0.02% | Refused. It is older, and must give way whenever a class changes |
| **Each frame twice in a row** | the same | 0.001% | Kept |

With doubled frames, 82% of seven rounds arrive, where 33% of fourteen did. From four frames on that brings more whole heartbeats for each byte, so shorter ones go as before.
Listeners need no change, since they already drop a head or a piece that they have.

## Cost

- A long heartbeat comes half as often, and holds up other lanes for twice as long: about 5 s at 4 kbit/s.
- Losses that come in runs take both copies more often, so the gain is less there.
- The second copies count as `not_newer` and `unanchored_piece`.
