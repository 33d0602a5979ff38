# When a device draws, and how a stage is counted

## The draw

| When it is drawn | Clones of one disk image | A fleet without stages |
|---|---|---|
| At `device init` | share a draw, so a 5% stage reaches none or all | stores two more files |
| At the first start | share a draw if the image has ever run | stores two more files |
| When the first stage is heard | share a draw only if the image has heard a stage | stores nothing |

We chose the last. It costs two durable writes before a device's first staged activation. `device adopt --image` removes the draw, which covers the remaining clones.
There is a copy beside the floor and one in the data. The node uses a draw only once the store has saved it, and the store never replaces a copy that it cannot read
unless the other is intact. A device whose two directories both revert at each boot draws again each time, so it should be staged by group.

## The counts

The staged version is in no digest, so a gateway cannot see it. Only devices inside the stage say anything, so a 5% stage costs 95% of the fleet nothing.

- To a gateway, such a device names the class among its gaps. A new field would lengthen the gaps of fleets without stages too. So two impossible
  values of the rejected version mean "in the stage".
- On a radio, a page of the inventory ends in two more numbers, with two bits for each class. 3f2bd40 skips them.
- The counts are a second breakdown of the general release's devices, and not a release of their own. Such a release would be shown as the
  newest, with 95% of the fleet behind.

A device of 3f2bd40 counts as unknown at a gateway, since it tells no gaps, and as outside the stage on a radio.

## More than four rollouts

A device names at most four gaps. These options were weighed on paper.

| Option | Bytes for 64 rollouts | Why not |
|---|---|---|
| A longer list | about 770 | A gateway of c853730 drops the whole keepalive. |
| Gaps take turns | about 50 in each of 16 keepalives | The gateway must merge them, and never learns that a device is outside a stage. |
| **A map in the form of a gap** | at most 32 | chosen |

A map has two bits for each of 32 rollouts. In place of a class it has a hash of those rollouts, so a device that knows other rollouts than the gateway is unknown, and never misread.
