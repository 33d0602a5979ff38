# Where the fleet's oldest program is stated

Lists and some forms on the beam cannot be read by 0.2.0, and trucks cannot all upgrade at once. Nobody tracks who runs what, so the operator must say it. Earlier
releases guessed instead: they sent each thing in two forms, or took `--all-upgraded` on every command. Ten known issues came from that.

## Options

These were weighed by reading, and only the last was built.

| Place | Trouble |
|---|---|
| The issuer's settings file | A keyless relay that drives a beam cannot see it, and two machines or a restored one can disagree. |
| A field of the heartbeat | It costs 4 bytes a minute on every link, and parcels and beams can lack a heartbeat for long. A thief of the heartbeat key, who can now only make an old version look current, could make relays starve old listeners. |
| A field of each release | It says nothing of forms that span classes, and makes every revocation longer. |
| **An optional field of the root** | Changing it takes the root keys, and signs each class again. |

Every node has the root before it has anything else, and the rules for restores and several machines already cover roots. A fleet changes the setting once for each release of
Driftcast, so a rotation is a small price. A root that says 0.2 leaves the field out, and is byte for byte what 0.2.0 would sign.

## A wrong guess

We first meant the setting never to fall. But 0.2.0 drops the field when it rotates, and an operator who starts a fleet at the newest version may later find old trucks in it.
So it may fall, and it is checked only where a newer form is begun. A list that exists takes revocations whatever the root says.
