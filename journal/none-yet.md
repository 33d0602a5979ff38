# Telling "none yet" from a retirement

**Problem.** A class's first rollout has no general bundle, so its general release is a retirement, and so is its halt. A device that leaves the stage
must tell its hook and OPA of a removal. A device that was never in it must tell them nothing. Both end with the same release in their floor.

| Option | Why it lost or won |
|---|---|
| A retirement with a staged release is never a removal | A pilot whose stage moves to another group keeps the bundle in OPA, and the halt still wipes every outsider |
| The hook's and OPA's records say whether they had a bundle | They are not synced, and are lost with `DATA`, so a real removal could go untold |
| An outsider does not activate the retirement | Its floor then admits a replay from before a real retirement |
| The node's notes | They are saved after the activation, and are lost with `DATA` |
| **A file beside the floor lists the retirements that removed nothing** | It is written before the floor rises. If it is lost or damaged, the device tells of a removal, which is the safe side |

Only the last was built. The list begins with a retirement that has a staged release, on a device that is sure that it never had the class. It goes on
until a bundle follows, or the issuer retires the class. Earlier releases ignore the file, and any version that they activate ends the list.

**Cost.** One more synced file for each step of a first rollout.

**A device that misses the stage.** The first version left this out: a truck that was away heard only the halt, which looked like any retirement. Treating every
retirement as nothing on a device without that class would have left a retired bundle in the OPA of a device that was enrolled again. So the issuer now signs the empty
optional field 68 into these retirements, and that begins the list too.

**A device that cannot be sure.** A pilot that has lost its floor looks like an outsider, and a halted bundle that stays in force is worse than a needless hook. The hook's and
OPA's records would tell them apart only while `DATA` is intact. So the floor decides:

| The device's floor | While a stage leaves it out | At the halt |
|---|---|---|
| Enrolled before the class had a release | Nothing | Nothing |
| Enrolled later, or lost with no trace of the class | Nothing | A removal |
| Lost, and the data or the trust file has the class | A removal | A removal |

**Limits.** An earlier issuer does not sign that field, so its retirement counts as a halt. A device whose `class` names the class fails `--max-age` after the halt, as it did before the
rollout. A pilot that loses both its data and its floor, and is enrolled again with a trust file from before the rollout, is told from a truck that was away [by its clock](bugs/wiped-pilot-with-an-old-trust-file-keeps-a-halted-bundle.md).
