# Exploring rollouts

The hazards of stages and schedules lie in their combinations with restores, outages, thieves and wrong clocks. So the model check and both
explorers draw them. Each seed keeps its old story, and `--rollouts` gives it a second one. Mixing the new steps into the old stories would have
changed the seeds that tests name.

## What was found

| Fault | Found by | State |
|---|---|---|
| No `replaces` names a staged release, so a restated one could follow its own cancellation | reading | Fixed: its general release must follow too |
| A device that left its group could take neither release of a rotation's repeat | reading | Fixed |
| A halt lost to a concurrent promotion, if its general bundle had once been staged | the model | Fixed |
| After a restore with a slow clock, a halt and a widening have one version and one general bundle, and so one id | the model | The issuer compares their dates too. The model leaves such pairs out |
| The audit took a cancelled schedule for the bundle that everyone ran | fleet 203 | Fixed, in the referee too |
| A routine release passed for a copy's revocation that had the same version | a history; it needs no rollout | Fixed |
| A device reports a lower version for the same bytes, when its floor's card comes back after a rollout and two overrulings | history 60031 | [Fixed](bugs/old-floor-rose-to-the-first-version.md) |
| An issuer signs again what it knows to be superseded | the steps below; they have no rollout | [The oracle's mistake](bugs/oracle-blamed-a-repeat-for-a-later-release.md) |
| A truck ends an epoch behind | fleet 20052, also without `--rollouts` | **Open.** The code before rollouts fails too. Cut down, it is a `distractor` and a rotation on a radio of 4 kbit/s with 30% loss |
| A promoted bundle beats a routine halt, if the conflict has a third side from a restored bucket | a random walk of the model | **Open** |
| A routine release replaces an unreviewed revocation, after nine steps with both machines cut off | a random walk; it needs no rollout | **Open,** and not analysed |

The steps: two machines share a bucket. The first is 49 years fast, is cut off, and publishes. The second publishes urgently. A truck meets
both. The second revokes the keys without `--overrule`. The first meets the truck again, and publishes urgently.

## The last runs

| Run | Count | Failed |
|---|---|---|
| Histories with rollouts, on fresh seeds | 730 | 1 |
| Fleets with rollouts, on fresh seeds | 570 | 1 |
| The model, any three steps | 2.1 million states | 0 |
| The model, as CI runs it | 103,000 states | 0 |
| Random walks of the model, of 12 steps. They are not in the tree | 400,000 | 2 kinds |
| The fuzz target `rollouts` | 20,719 inputs | 0 |

The histories ran before the audit of brief activations was added, which has had only the 30 seeds of CI.

## Planted faults

The checks caught 11 of 14. The table has two of the three that they missed, and the third was not recorded.

| Planted fault | Caught by |
|---|---|
| A share includes one draw too many | `audience` |
| A date comes 5 s early; or 10 s late | `early`; `late` |
| A widening drops the date | `terms` |
| A heartbeat does not confirm a staged release | `stale` |
| The issuer never signs on the date | `late` |
| A device keeps a rollout after a later statement | `cancelled` |
| The hardware clock does not carry the time | `late`, in a scripted history. Fifty random ones missed it |
| A widening passes through the general bundle | `dropped` |
| The issuer ignores staged floors; or lets a promotion beat a halt | the model |
| A revocation's repeat is not raised above the staged decision | nothing. The issuer's renewal may mend it |
| The model's device does not ask whether the general release follows | nothing, within six steps |

## Wrong guesses

- Steps that were drawn apart seldom left a device holding a schedule through a restart or a cancellation. So histories also draw whole episodes.
- An audit after each step missed a device that passed through the general bundle within the step. It now reads each activation.
- The caps that suffice for plain releases do not for staged ones. A device keeps room for the way back, so these fleets get 32 KB more.
- A routine halt cannot always win. If a restore has lost the widening, nothing shows that the promotion carries the rollout on.
