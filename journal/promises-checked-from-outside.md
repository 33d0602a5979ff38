# The promises of 0.3.0, checked from outside

A model that wrote none of the code [listed the promises](the-promises.md), read [the record](../tests/record/README.md) against them, extended it, and ran it. It then fixed some of what it had found.

## What the record had missed

| Gap | Now |
|---|---|
| The only evicted serials were ones that no device had | Two real trucks are evicted under load, and may read no later id or file |
| No secret file was published, and compression could hide an id from the search for leaks | A file of noise is published beside the list. Without `--secret`, the same search must find it |
| Nothing asked without the token | Each device is asked without it, and each gateway without a key |
| The write API's answers about an id were never judged | `GET`, 412 and `still_listed` are, and so is `list log` |
| A list's version could go backward unnoticed, and no lookup had a `max_age` | Both are claims |
| No device lost both disks beside a list, and no bucket was emptied | Both are faults |
| Nothing ran `fleet wait` | Each run of a public list ends with it |

The record still has no hostile sender, no modem, and no gateway with enough trucks to serve from a stock.

## The runs

Each run of lists had 60 s of load, and each of files one to three rounds. The host had 32 cores, and a load average of up to 620.

| Program | Record | Runs | Faults | Changes and publications | Reads |
|---|---|---|---|---|---|
| Earlier builds, as the fixes came | Lists | 113 | 4,503 | 75,206 | 2,036,742 |
| | Files, 38 of them in the short form | 53 | 5,846 | 6,303 | 489,751 |
| 98f466eb, at the freeze | Lists: alone, with a mock and a real S3 server, public and secret | 16 | 623 | 13,497 | 310,725 |
| | Files: a restored bucket; a panel, OPA, rivals and theft; two short | 4 | 428 | 558 | 38,528 |

On 98f466eb every claim held in 17 runs. In the other three, a mistake of the load gave `list resume` an empty input, which was rightly refused, so the list was never resumed. With that mended, the same three seeds held, and they count among the 17.
Those runs are too few to show that the rare faults below are gone. One later fix to lists, f1143df9, is in none of these runs. Seven more runs with a bucket and 40 s of load had it, and every claim held.

No run showed unsigned bytes, too low an age, a secret in clear or an evicted truck that read a later release. The tables below have every complaint of the earlier runs, but for the load's own mistakes and the claims that a starved host breaks.

## Faults of the product

All but the last are in lists.

| Fault | Outcome |
|---|---|
| [After a theft, a base was signed every 3 s without end](bugs/theft-made-a-list-be-signed-without-end.md) | Fixed. The record had met it before, and its operator had been blamed |
| [An early addition cost a restored issuer its forgotten ids](bugs/early-addition-costs-the-forgotten-ids.md), which devices then called clear | They now cannot tell, until the operator has added the ids again |
| [A base's upkeep replaced an overheard addition](bugs/upkeep-replaced-an-overheard-addition.md) | Fixed |
| [A forgotten base satisfied a restored issuer's urgent file](bugs/forgotten-base-satisfied-a-backups-urgent-file.md) | Fixed |
| [An addition that a fast machine signs in an outage can be cleared](bugs/fast-machines-outage-addition-is-cleared.md) | Fixed. It was found by reading |
| [A failed change keeps the alarm on](bugs/failed-change-keeps-the-alarm-on.md) | Open |
| While keys are revoked, a machine's answer can lack the other's last changes | Open. It passes over the objects of the old key until those are uploaded again. The record met that five times, and no script shows it |
| A restored machine or bucket took a release from an outage for a forgotten one, and added ids again whose removal had been acknowledged | Open, and met twice. Skipping the ids that the log has removed could lose a forgotten addition, which is worse |
| `issuer status` suspected a theft for over two minutes, after a machine had signed alone and then lost its spare | Open. It was met once, and not traced |
| Devices stayed `disputed` for over two minutes, while `issuer status` passed | Met twice, each time after outages and a clock that was 5 s slow. Both runs were before the fix for a fast machine's addition, which may have the same cause |
| Devices still listed a removed id 100 s after the last fault, while status passed | Open, and not traced. The id had been added without the bucket. It was met once, with `--bucket --seed 44 --faults outage,flaky,clock,kill,power,cut,rotate,nodata` |
| `fleet report` counted three urgent repeats from `issuer revoke`, and not from their originals | Open. A routine release had followed them. The record met that once, and it was not traced |

## False complaints

| Complaint | Why the product was right | The checker now |
|---|---|---|
| I7: a refusal named an `--undo` that had been given | It was another refusal, which repeats the command | judges it by that refusal's own claim |
| I10: a rollback undid two revocations | An urgent publication of the same file had just undone them | lets that publication answer for them, as it does an earlier rollback |
| B2, B4: `/status` was behind `device status` | The command reads the files, and the API waits for their sync. The manual now says so | allows the 1 s that it allows behind a file |
| B4: `recovering` from a daemon that was killed in an activation | [Either version could be wrong](bugs/killed-activation-shows-no-bundle.md) | excuses that while the old file is still there |
| V5: the report's clock began 5 s late | The command had lost a race, and signed again | accepts that second time too, if it lies within the command |
| R4: a date was released over a revocation | That had been made without the bucket 2 s before, and it won the conflict | goes by what the signer could know |
| T2, C9: unknown ages after a restore | The backup was of the device's first second, and the host has no hardware clock | excuses an unknown age after a restore within 70 s of enrolment |
| T2: an unknown age in one `device status` | The bundle was activated during that command | excuses that |
| A thief's id stayed listed | A machine that had just lost its spare took it for a forgotten one. The manual now says so | excuses it if the log says `restore:fleet` |
| An id was clear for a second after `issuer revoke` | Only a machine without the bucket had it, whose releases pass for a thief's | excuses that for 30 s |
| A sound machine refused a removal with 409 | The state was another machine's, and had a change that was still being uploaded | excuses that while such a change is unacknowledged |
| A command could not sign during a rotation | Its machine had yet to get the new key | excuses that message, as it did for `revoke` |
| Nothing agreed after a machine was lost in an outage | The manual asks for `list resume` | has an operator who runs it, and faults a needless call for it |

One run upgraded devices before the issuer, which the manual does not allow. The issuer of 0.2.0 lost its spare and made up an urgent version for a rollback. After its next urgent release, five upgraded devices showed `disputed`
for that version, while its own status passed. That false alarm ended with a later release, and the claim is unchanged.

## Why it is not in CI

`tests/record/short` plays the two stories that an earlier checker had missed, and plants a lie about each. On 0.2.0, which has the first story's bug, it complains of that. Its failures by chance had three causes.

1. **The checker's own mistakes,** which are in the table above.
2. **The load's races.** A story's command could be rightly refused, so that there was no place for a lie. A runner that joined by a cut-off machine's trust file also told the bucket of that machine's revocation. A story is now played until it takes, and runners wait.
3. **Claims that allow a second or two.** From outside, only time tells an activation that had begun from one that should not have (B3), or an API that trails from one that goes back. That is not mended.

| Where it ran | Load average on 32 cores | Runs | Broke a claim of the third kind | Time |
|---|---|---|---|---|
| On the host's disk | 160 to 370 | 12 | 3 | 112 to 177 s |
| In memory | 110 to 200 | 14 | 0 | 112 to 149 s |
| In memory, beside a CI that had priority | 350 to 620 | 4 | 2 | 6 to 7 minutes |

Wider limits would make the checker less strict, and a higher priority would slow CI's other tests in real time. Neither was taken.
