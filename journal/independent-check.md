# What readers who wrote none of it found

## The first check: reading and the explorer

The method was to read the safety code against the promises, and to run the explorer on seeds that nobody had used. The check
of real daemons passed before and after every fix below, so it found none of them.

| Fault | Found by | Fix | Option that lost |
|---|---|---|---|
| A heartbeat dated two days ahead made a device that was cut off report `confirmed 1 s ago` two days later | reading; the checker had a waiver for it | Heartbeats are dated by when they came, as releases were | Ignoring such a heartbeat only while the clock is synchronised, which forgets the fault when the issuer is corrected |
| Enrolling a device again after a lost floor lowered its minimum to a repeat of forgotten policy | reading | Minimums are ordered by decision, then version | |
| A publisher that lost a race rewrote a committed page of the log in place, and its death lost 64 records | reading | An equal file is left alone, and a page is saved under the lock | A name for each writer, which two heartbeats would still share |
| A backup put into a rebuilt issuer had the same era number as the new floor, ended the doubt, and confirmed superseded policy | 1 of 20,000 histories | Each era has a random id, and what the floor heard survives a merge | Letting the floor always win, which demotes a publication that is read between its two writes |
| In the rush after an urgent release, a small ordinary payload missed its ten minutes on a fast beam | 4 of about 850 fleets | Ordinary floors are scaled up to the 4% that a rush allows | A larger margin for every floor, which would cost slow beams most |
| A holder on a half-duplex modem sent 36 to 51 frames after the asker was done, of about 180 | real Dire Wolf, 4 runs | A request there counts as three round trips old: 21 to 25 frames in 6 runs, and no slower | A request that cancels, which a liar could forge |

The options that lost were reasoned about, not built. Wider floors can cost an urgent payload up to 4% of a beam.

Wrong guess: that the extra frames came from symbols queued below the count of what is owed. A trace showed the count to be
right, and the requests to be up to 6 s old.

### Left as it is

- After a full disk, a device does not make its evicted checkpoint again for 10 minutes, and cannot serve newcomers meanwhile.
- An in-between release that stalled is refused for a minute, even when a good holder comes.
- The first release after a theft is signed as urgent. The scorer does not know that, and calls its activation superseded.
- Two releases of a class with the same date, one of them misdated, both have an unknown age.

## The second check: gateways, mirrors, budgets and a slow beam

The check of real daemons had only wires, a radio and a fast beam, so it said nothing of the newer links. It gained
[`--remote`](../docs/testing.md#remote-trucks), which holds those to the 21 claims that it had and to three more.

### What the newer pages promise

| Page | Promise | Checked by |
|---|---|---|
| gateways, links | A gateway that restarts with its data pushes at once. Any other reaches each truck at its next keepalive. | `pushes_resume` |
| links | A push that is not acknowledged is repeated, also to an earlier release. | `pushes_resume` |
| links | Urgent frames pass bulk, and frames shrink on a narrow path. | by hand, below |
| links, storage | Rows, budgets and the fountain's file stay within the cap. | `storage_is_capped` |
| links, cellular | No day carries more than the budget, and no crash refills it. | `budgets_cap_bills`, `budgets_never_refill` |
| links | A spent budget keeps a reserve for the truck's own revocations. | `converges` |
| https | No stale, mixed, changed or cut mirror makes wrong bytes active or counts as a confirmation. | `only_signed_bytes`, `never_backward`, `honest_age` |
| https | With any number of writers, a head is whole and never goes back. | `mirrors_stay_whole` |
| https | Lost files are written again, and a truck resumes after a cut or a restart. | `converges` |
| https | Damaged files are mended. A login page delays only ordinary data. | by hand, below |
| capsules, fountain | Junk gets into no payload and buys no signature check. A listener has each small class in ten minutes. | `only_signed_bytes`, `junk_costs_hashes`, `converges` |
| storage | Activation outlasts a power cut, and a copied floor is not believed. | `atomic_and_durable`, `never_backward` |
| cellular | A truck moves among a name's addresses, and an idle month has the stated cost. | not checked here |
| gateways | Four cores serve a million trucks, and `/ready` fails within 65 s. | not checked here |
| https | Certificates, tokens, proxies, caches and mirrors in buckets work as stated. | not checked here |
| storage | Hard links, FAT, overlays and the limits of memory work as stated. | not checked here |

### The runs

The program was f20f2ac, or that with the fixes named. The earlier one was 3f2bd40. The machine's load average was 30 to 130, on 32 cores.

| Seed | Options | Fixes | Publications acknowledged | Reads | Healed in | Claims broken |
|---|---|---|---|---|---|---|
| 1 | `--remote --duration 90` | | 185 | 257,550 | 554 s | `pushes_resume`, `publications_stand` |
| 2 | `--bucket --earlier` | | 225 | 85,420 | 28 s | none |
| 3 | `--remote --earlier` | | 222 | 214,405 | 235 s | `pushes_resume` |
| 4 | `--remote --bucket` | rows | | | | Commands hung for two minutes. It was stopped, and not judged. |
| 5 | `--remote --earlier` | rows | 182 | 542,096 | 285 s | `converges`, `hooks_run`, `budgets_cap_bills`, `urgent_stands`, `publications_stand` |
| 7 | `--remote --duration 60` | rows | 141 | 457,332 | 287 s | `converges`, `hooks_run`, `budgets_cap_bills` |
| 8 | `--duration 60` | rows | 95 | 204,500 | never | `converges`, `hooks_run`, `publications_stand`, `issuer_ignores_fleet` |
| 9 | `--bucket --duration 40` | both, on a later commit | 201 | 103,668 | 23 s | none |

No judged run showed unsigned bytes, a version that went back, a lost bundle or too low an age. The slow beam's listeners healed last. With seed 1 they
lacked three revocations that a slow clock had dated two days back, while larger ones had most of the beam.

| Fault of the product | Found by | Outcome |
|---|---|---|
| A power cut cost a gateway its rows | seeds 1 and 3 | [fixed](bugs/power-cut-loses-rows.md) |
| Renumbered files were uploaded at every transaction | seed 4 | [fixed](bugs/renumbered-files-upload-for-ever.md) |
| A gateway that lacked payloads sent about 100 kB to each former port of a truck with a budget | seed 5, and a list of that truck's frames | [fixed](bugs/others-spend-a-trucks-budget.md) |
| A truck emptied all of its budget's buckets, and missed the last revocations | seeds 5 and 7 | [fixed](bugs/others-spend-a-trucks-budget.md) |
| A truck without a floor waited for good, after its clock and the issuer's had both been two days fast | seed 8 | open. By reading, it is a further price of [refuting steps back](clocks.md) |
| Revocations' statements passed a small budget | by hand | [fixed](bugs/others-spend-a-trucks-budget.md) |
| A login page of 45 s kept a revocation from a truck with 300 kB a day for about ten minutes or more | by hand | [fixed](bugs/others-spend-a-trucks-budget.md) |
| An emptied file in a mirror of 163 payload files kept a revocation back for over 620 s | by hand | open |

The [known issues](../docs/known-issues.md) have the open ones. Three complaints were the checker's own.

| Complaint | Cause | Outcome |
|---|---|---|
| `urgent_stands` | A restore was dated 0.6 s late, so a revocation that followed it looked forgotten. The issuer's log had it. | The record now has the restore's own time. With that time, the claim holds for seed 5. |
| `publications_stand` | `revoke` signs each class again as urgent, which the checker does not know. A rebuilt issuer then rightly refuses routine releases. | [Mostly mended](stricter-checkers.md#a-rule-that-contradicted-another). |
| `issuer_ignores_fleet` | The relay's notes grew by 33 bytes, probably at their save every ten minutes. | Left. |

### Whether the new claims can fail

Eight doctored records were added, and all 60 are caught on the record of seed 1. A build was made whose mirror ignores the other writer's releases, and whose
general bucket holds 70%. With seed 6 it broke `mirrors_stay_whole` 60 times and `budgets_cap_bills` within 12 s, and no other claim. `pushes_resume` found a real fault.

### Bulk, by hand

One gateway sent 8 MB to 12 trucks, of which four ran 3f2bd40, and a revocation followed while all still lacked the bundle. That was done once in each of ten ways.
At 60 Mbit/s it was plain, urgent or superseded, or the gateway was killed, paused or had its payload damaged. With no rate it was plain, or the path had an MTU of 1,280,
dropped large frames or lost 5%. Every truck had the revocation within 0.2 s of the end of `publish`, and the bundle within 16 s.

The record does not show when the beam sent capsules or a fountain. No parser was fuzzed in this check.

## The third check

A model that wrote no product code made it. The earlier program was 3f2bd40, and the load average was up to 650, on 32 cores.

### What the rewritten manual adds

| Promise | Checked by |
|---|---|
| The exported log proves each publication | `audit_proves_decisions` |
| `--max-age` fails on a stale class or a known revocation | `honest_max_age` |
| The promises hold beside a fountain | `fountain_is_heard`, with 36 more classes |
| Approvers, coverage, reloads, checks, OPA, TLS and proxies work as stated | not checked here |

### The runs

Each had `--duration 60`. The last three are of the final code. They did not meet the two open bugs below, which that code still has.

| Program | Seed | Options | Publications acknowledged | Healed in | Claims that did not hold |
|---|---|---|---|---|---|
| 5bc77695 | 11 | `--remote` | 260 | never | `converges`, `hooks_run` |
| 5aa5e276 | 11 | `--remote` | 418 | 472 s | none |
| cdb1eb8e | 21 | `--remote` | 301 | 386 s | `honest_max_age`, in 7 reads |
| cdb1eb8e | 22 | `--remote --earlier` | 306 | 570 s | `honest_max_age`, in 1 read; `publications_stand`; `converges` needed `device adopt` for one truck |
| cdb1eb8e | 23 | `--bucket` | 232 | 20 s | none |
| 69b91795 | 31 | `--remote` | 350 | 167 s | none |
| 69b91795 | 32 | `--remote --earlier` | 325 | 192 s | none |
| 69b91795 | 33 | `--bucket` | 241 | 88 s | none |

No run showed unsigned bytes, a version that went back, a lost bundle or too low an age.

| Complaint | Cause | Outcome |
|---|---|---|
| A listener without its floor stayed empty for over 20 minutes | A beam gave heartbeats 0.5%, however many classes they listed. So did 3f2bd40. | Fixed in 5aa5e276 |
| A truck with a small budget missed its revocation, in a script | A rejected revocation unlocked its reserve. | [Fixed](bugs/others-spend-a-trucks-budget.md) |
| A truck needed `device adopt` | Its clock was two days fast, and the issuer's over a minute. | [Open](bugs/fast-clock-keeps-a-floorless-device-waiting.md) |
| `--max-age` passed while the newest known version was a revocation | A device forgets that a version is urgent when a new root drops its release. It also cannot know that if only a heartbeat named the version. | The first is [fixed](bugs/known-revocation-forgotten.md), and explains seed 22's read. The other seven were not sorted. The claim now counts only revocations that status has named. |
| `publications_stand` | The checker cut the issuer's power at its upgrade, and did not count that. | The checker is mended. |
| `atomic_and_durable`, with `--earlier` | The checker forgot a floor that was lost under 3f2bd40. | The checker is mended. With that order of faults forced, it had 64 complaints and has none. |

### Other checks

- All 16 fuzz targets ran for four minutes within 512 MB, before the fountain's table changed. `frames`, `fountains` and `capsules` ran again on the final code. The one failure was an outdated check in `cookies`.
  The slowest target made only 4,600 runs.
- Issuers, devices and parcels of 5574b7b, 007dd0e, c62db97 and 3f2bd40 opened whole with 5bc77695. An issuer of 5574b7b could roll back to only its last two versions.
- The commands of 3f2bd40's README and of its pages on the trial, keys and publishing ran with 5bc77695, and no flag is gone. Only the routine publication after a rebuild failed, which has an upgrade step.
- Of 146 variants of six kinds of file, as editors and mail programs save them, none was misread.

## A second reading of the checker

After the third check, `honest_max_age` failed in CI, and was weakened without a trace of the failure. A model that had written none of the checker put the
earlier claim back. It ran 9ccc8344 eight times, and recorded each statement's head that the air delivered to a device.

| The earlier claim failed in | Reads | What the device had of the revocation |
|---|---|---|
| 3 of 6 runs in the yard | 14 | A heartbeat that named its version. No release that showed it to be urgent had been delivered |
| 0 of 1 with `--bucket` | 0 | |
| 1 of 1 with `--remote` | 3 | A heartbeat when the command began. By its log or its frames, it verified the release only during the command or after it |

So the guess was right, and that claim asked for more than a device can know. The manual could be read to promise as much, and now says that only a release shows urgency. But the claim
that replaced it was too weak. It took the device's word, and any stop ended it.

| Claim | Reads caught, of 595 in which a record was changed to pass `--max-age` and hide the urgent version |
|---|---|
| Status has named the urgent version since the last start | None, by its construction |
| **That, or the release is in the device's cache, or the device has relayed it** | 539 |

The claim now also lasts across restarts, unless a fault may have kept the release from the disk. Failing `--max-age` on any version that only a heartbeat has named was
not tried. It would raise an alarm for each routine release that a budget or a slow beam delays.

| Excuse | Was | Is |
|---|---|---|
| `device adopt` | Any earlier pair of fast clocks | Not clocks that a wipe has erased |
| "Input/output error" | Any upgrade of either issuer machine, half of which cut no power | Only a command that was running when its own machine's power was cut |

Four further complaints, all in runs as short as CI's, were the checker's faults.

| Complaint | Cause | Outcome |
|---|---|---|
| `atomic_and_durable`, once | A start on a makeshift floor rightly withdrew a bundle. A restore replaced that floor before the checker had asked whether it was makeshift. | It now also asks before it replaces a floor. With that order of faults forced, it had 67 complaints and has none. |
| `atomic_and_durable`, once | A kill fell between the commit and the rename, and the checker then damaged the staged bundle. The device rightly withdrew the old one. | Damage to a staged bundle counts as damage to its class. With that forced, it had 13 complaints and has none. Nor has it any if the file is left alone. |
| `honest_age`, twice | A restore with the floor made the issuer forget a release. With a slow clock, the operator's next one had a lower version, and was rightly confirmed. | A release that was lost before the active one was published does not supersede it. A second reader narrowed that to one fault that takes both data and spare, with no bucket. |
| `conflicts_are_loud`, once | An issuer published urgently 0.6 s after its rebuild. Devices then reported the urgent release that it had forgotten, and it rightly showed a conflict. | Only such late news is excused. The alarm must still be gone at the end. |

Nothing else in the checker or the explorer is looser than at 3f2bd40 without a cause in the journal or beside the code.

### How often the short runs fail

CI's two commands then ran 54 times, half of them with CI's seed, as the code and the checker changed. The load average was 70 to 300.

| Program | In the yard | With `--bucket` | Failures |
|---|---|---|---|
| 9ccc8344 | 11 | 3 | none |
| 4a27745a | 25 | 4 | `conflicts_are_loud` and the staged bundle, both above, and a date that was 25 ms early |
| 49c45bd1 | 5 | | A date that was 34 ms early |
| acb6f59e | 5 | 1 | none |

The early dates were the product's fault, and are [fixed](bugs/release-dated-before-its-command.md). No run of these broke `honest_max_age`.

## The fourth check

The model that made the second reading made this too.

### What the manual has gained

| Promise | Checked by |
|---|---|
| `--max-age` remembers a revocation across restarts and new keys, until that or a later publication is active | `honest_max_age` |
| A class that only a thief announced stops failing `--max-age` | not checked here |
| Slices get a release past a hidden liar, and a gateway serves its idle guests' subscriptions | not checked here |
| Files of keys, roots and proposals have limits, and a fast link does not fill the memory | not checked here |

### The runs

Each had `--duration 60`, and the earlier program was 3f2bd40. The load average was 120 to 300, on 32 cores. 02a26085 differs from acb6f59e only in a mirror's status.

| Program | Seed | Options | Publications acknowledged | Healed in | Claims that did not hold |
|---|---|---|---|---|---|
| 4a27745a | 41 | `--remote --earlier` | 288 | 225 s | none |
| acb6f59e | 51 | `--remote` | 320 | 498 s | `mirrors_stay_whole`, `publications_stand` |
| acb6f59e | 52 | `--remote --earlier` | 386 | One truck never did | `converges`, `hooks_run`, `nothing_crashes`, `mirrors_stay_whole` |
| acb6f59e | 53 | `--bucket` | 210 | 30 s | none |
| 02a26085 | 54 | `--remote` | 292 | 235 s | none |
| 02a26085 | 55 | `--bucket` | 189 | 139 s | none |

No run showed unsigned bytes, a device's version that went back, a lost bundle, too low an age or a wrong pass of `--max-age`.

| Complaint | Cause | Outcome |
|---|---|---|
| A truck with a budget of 1 MB had no bundle of its urgent class, 17 minutes after its last fault | Its probes left nothing to pay for an echo, as runs with the same symptoms later showed. It had been wiped and restored, and one of its two gateways ran 3f2bd40. With 547 kB shown as left, it was billed about 200 bytes a minute for ten minutes, and logged that the gateways answered only with challenges. | [Fixed](bugs/spent-truck-never-finishes-a-handshake.md) |
| A `publish` had not ended after two minutes | Not traced. A `revoke` and a `rotate` ran meanwhile, and 104 other publications were acknowledged. A slowed publisher shows the same, since it loses every race for the head. | [That cause is fixed](bugs/slow-publisher-starves.md) |
| A mirror's head went back to an earlier epoch | The checker had deleted a root from the mirror. In seed 51, a writer that had been restored to before that root then could not verify the later releases. They were back within 4 s. | The claim excuses a drop only while that root is missing, and only if the head recovers. Its first form excused the rest of the run, and held on both records. |
| `publications_stand` | A refusal named a version that `revoke` had signed, and that was replaced before it was sent. So the checker did not know it. | It is allowed where `jobs_wait_for_review` demands a refusal. Seed 51's record then passes. |

### What earlier releases stored

Each of 5574b7b, 007dd0e, c62db97 and 3f2bd40 made 165 publications in five classes, a rotation, three parcels and three devices, of which one was killed. 02a26085 showed the same log, versions and bytes.
It served newcomers from those devices, imported the parcels, and published, rotated and passed the audit. The next five releases cost each device under 4 kB. The issuers of the last three could roll back to each of the five
versions that were tried, and that of 5574b7b to only the latest of them.

## The fifth check

A model that wrote no product code made it. The check gained `--rollouts`.

### What rollouts promise

| Promise | Checked by |
|---|---|
| Only a device in the audience activates a staged bundle, by its group or by a draw that it keeps | `only_the_audience`, `draws_are_kept`, `signed_as_ordered` |
| Every device in the audience gets it, and widening drops none | `converges`, `widening_drops_nobody` |
| Outsiders and newcomers get the general release, with an honest age, and pass `--max-age` | `converges`, `honest_age`, `outsiders_stay_fresh` |
| A scheduled release is never early, whatever a device's clock says | `never_early` |
| It is on time with no link, across a restart too, and status shows what waits | `on_time_without_links`, `status_shows_what_waits` |
| No promotion, date, rotation or restore brings back what was cancelled | `cancellations_are_final`, `urgent_stands` |
| 3f2bd40 is never early, and takes the plain release | the same claims, with `--earlier` |
| Widening costs one statement | a trial: a truck received 346 bytes by UDP, and 545 by HTTP |
| Coverage counts who runs and who rejected the staged bundle | a trial with seven trucks, whose counts were exact |
| A hardware clock or a time service carries a schedule across a boot | not checked here: the machine has neither, and its power cuts start no new boot |
| A fleet without rollouts sends the same bytes | not checked here |

### What it found before the last fixes

Seven runs were judged, and 30 stories were played on the real programs. Five stories are kept in `tests/faults/rollouts`.

| Finding | Found by | Outcome |
|---|---|---|
| `audit` called the log of a rollout altered | a story, and four runs | Fixed |
| After a restore and a rotation, `resume` signed a cancelled schedule again, and a newcomer activated it | a story | `resume` now refuses |
| A mistyped year in `--not-before` published to everyone at once | a story | It is now refused |
| A lost copy of the draw was mended only while a stage stood, so two separate losses gave a new draw | seed 68 | Fixed |
| Each step of a stage ran the hook on every outsider | a story | Fixed. The first fix missed devices that have a check |
| A truck that lost both disks went from a staged release to the general one of that statement | seed 65 | Fixed for a device that is still in the audience. One that has lost its draw cannot know, and `never_backward` excuses that alone |
| An intact snapshot of the issuer, which hears nobody before the date, undoes a routine halt in silence | a story | A limit. Trucks that have an urgent halt refuse |
| A device that is put back to 3f2bd40 while it runs a staged bundle has no bundle until the class's next decision | a story | A limit |
| With the issuer's clock 5 s fast, trucks were up to 4.1 s early | seed 67 | A limit, which `never_early` allows |
| A step of two days in a running truck's clock refilled its budget, and 458 kB of 1 MB were billed in four minutes | seed 64, by `budgets_cap_bills` | Open, and not caused by rollouts. Without a time service, a step counts as time for which the daemon may have been stopped. The claim is unchanged |
| A truck of 3f2bd40 stayed without room for a class of 8 MB that had no rollout | seed 63, which was stopped and not judged | Not traced |

The option adds 27 doctored records. A build was also made that halves each draw and believes the wall clock. Its run was stopped early, and
its record then broke `only_the_audience` in 11,997 reads and `never_early` in 141.

### The last runs

Each had `--duration 60`, and the earlier program was 3f2bd40. The load average was up to about 300, on 32 cores. d3fc6083 is the final code. It differs from 8f1eaddd by
one fix to a store's recovery, and in where a node keeps its draw and groups.

| Program | Seed | Options | Publications acknowledged | Healed in | Claims that did not hold |
|---|---|---|---|---|---|
| 8f1eaddd | 52 | `--remote --earlier` | 429 | 263 s | `budgets_cap_bills`; `converges` needed `device adopt` for one device |
| 8f1eaddd | 81 | `--rollouts` | 200 | 21 s | none |
| 8f1eaddd | 82 | `--rollouts --bucket` | 424 | 21 s | `widening_drops_nobody`, `publications_stand` |
| 8f1eaddd | 83 | `--rollouts --remote` | 444 | 320 s | none |
| d3fc6083 | 91 | `--rollouts` | 171 | 243 s | `publications_stand`; `converges` needed `device adopt` for two devices |
| d3fc6083 | 92 | `--bucket` | 188 | 73 s | none |

No run broke a claim about signed bytes, the order of versions, lost bundles, ages, audiences, dates or cancellations. The two faults that seed 52 showed in the fourth check did not recur.

| Complaint | Cause | Outcome |
|---|---|---|
| A member of a stage went back to the general bundle | It had lost its data and kept its floor, and the stage was widened meanwhile. After 22 s with no bundle, it took the new statement's general release while it fetched the staged one. Its version rose. | Open. The claim is unchanged. |
| A truck with a budget of 1 MB was billed 407 kB in 89 s, where the claim allows 401 | Both of its gateways ran 3f2bd40, and two changes of keys had just signed each class again. That fits a [known issue](../docs/known-issues.md#links-with-a-budget), but its frames were not traced. | Open |
| Three devices needed `device adopt` | Their clocks and the issuer's had been fast. | [Open](bugs/fast-clock-keeps-a-floorless-device-waiting.md) |
| `publications_stand`, with seed 82 | The daemon signed a scheduled release while a command ran, which was rightly refused. | The checker's fault, and not mended |
| `publications_stand`, with seed 91 | An issuer whose clock was two days fast rightly refused nine dates as past. | The checker's fault, and not mended |

No run with `--rollouts --remote --earlier` was judged. In one that was stopped, a member behind a gateway of 3f2bd40 was still waiting for the staged bundle, as the manual says that it must.
`converges` does not allow for that.

### What earlier releases stored

Each of 5574b7b, 007dd0e, c62db97 and 3f2bd40 made 72 publications in three classes, a rotation, a parcel and two devices, of which one was killed. d3fc6083 showed the same log, versions and bytes.
It served a newcomer from one of those devices and imported the parcel. It then published, rotated, staged, promoted and passed the audit.
