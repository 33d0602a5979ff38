# When a device draws, and how a stage is counted

## The draw

| When it is drawn | Clones of one disk image | A fleet without stages |
|---|---|---|
| At `device init` | share a draw, so a 5% stage reaches none or all | stores two more files |
| At the first start | share a draw if the image has ever run | stores two more files |
| When the first stage is heard | share a draw only if the image has heard a stage | stores nothing |

We chose the last. It costs two durable writes before a device's first staged activation. `device adopt --image` removes the draw, which covers the remaining clones.
There is a copy beside the floor and one in the data. The node uses a draw only once the store has saved it, and the store never replaces a copy that it cannot read
unless the other is intact.

## Where the number comes from

It was random. A pilot that lost both directories drew again, and [went back](bugs/wiped-pilot-went-back.md) to the general bundle: 12 and 15 of 24 trucks changed sides of a 50% stage in two runs.
The number must outlast a wipe, and still differ between clones of one image. A shared number is the worse fault, since a stage of 5% then reaches every clone or none.

| Source | After a wipe | Among clones |
|---|---|---|
| Random | lost | differs |
| A third copy outside both directories (not built) | kept | The packaged unit may write nowhere else |
| `/etc/machine-id` (not built) | kept | Images often have one. The virtual machine on which this was written has an id from its image, and the address `02:fc:00:00:00:01` |
| Any network address (not built) | kept | Virtual machines share local addresses, and some USB modems all have one address |
| A `--serial` setting (not built) | kept | It differs, but every command that opens the store would have to be given it, and the default would stay wrong |
| **The board's serial number, the cards' ids and the built-in universal addresses, with the machine id. `/etc/driftcast/serial` replaces them all** | kept | It differs unless all of them are the same |

The fleet's id and the data's path are hashed in too, so that a board is not a pilot in every fleet, and many devices on one machine differ. The draw is still saved at the first stage, and a saved one
always wins. So an upgrade or a new card moves no device out of its stage.

A machine with none of these sources still draws at random. There a wiped pilot and a new clone read the same bytes. One should repeat a number and the other should not, so no rule suits both.
A device that drew under 0.2.0 changes its number once, at its first wipe. Replacing saved draws at the upgrade would instead have changed every stage that was under way.
A second reader, who wrote none of this, agrees with the pair of runs for a machine without an id. The case of 0.2.0 is a choice, and no proof.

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
