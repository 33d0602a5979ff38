# Checks that asked less

## The problem

A comparison of 0.2.0 with c853730 listed the checks that had become easier to pass, most of them in the same change as a fix. A model that had
written neither version of any went through them. Each is either put back, or shown to have been wrong and replaced by the narrowest rule that is right.
All runs were of 0.2.0, on 32 cores with a load of 100 to 180.

## Put back

| Check | It had become | It is now | Runs |
|---|---|---|---|
| `delegates_rollback_reaches_a_spent_truck_by_mirror` | 20 minutes | 10 | 18 of 18 hold. Fourteen took up to 2 minutes, two took 4, and two took 8 |
| `slow_publisher_loses_to_another_machines_jobs` | any number of races | fewer than 60 | 19 races |
| `beam_of_many_classes_starves_heartbeats` | 60 s to withdraw a bundle | none, once the daemon is ready | holds |
| `has_worked`, for exports | any issuer that had joined without a bucket might fail | only the thief | of 124 scripts that join or do without the bucket, nine used the excuse, all for a thief |
| `has_worked`, for status 3 | any release that stayed on its machine | only where no neighbour can be asked, which c853730 answered with 0 | the 15 scripts with such a release and a daemon give what they did |
| The record: a halt without the bucket, and a missing urgent version | a made-up urgent version passed | only if 0.2.0 signed it | [the record's notes](../tests/record/README.md) |
| The record: a device draws once | a restore allowed a new draw | none does | likewise |

The heartbeat script's first form was wrong in one thing. It looked for withdrawn bundles while a daemon might still be starting, and the manual promises
that only from when it is ready. So it now waits for that line of the log, and then allows nothing.

## The old check was wrong

### One sample of a lossy beam

`revocation_waits_for_a_round_of_routine_classes` demanded 60 s of five trucks, one of which lost 30% of frames at random. Fifteen runs gave:

| Loss | Trucks | Median | Slowest | 60 s or more |
|---|---|---|---|---|
| none | 15 | 21 s | 22 s | 0 |
| 10% | 120 | 23 s | 44 s | 0 |
| 20% | 150 | 25 s | 58 s | 0 |
| 30% | 225 | 30 s | 80 s | 5 |

A sound beam thus fails the old check by chance, and any bound on one truck fails for some run of losses. The quotas at 10% and 20% stay: with a truck at 58 s, demanding
all would fail by chance too. Those at 30% were looser than the data need. They are now 11 of 15 in a minute, not 10, and all in 150 s, not 600.
If one truck in 20 is late, as here and in [the earlier runs](bugs/beam-script-failed-by-chance.md) together, a sound beam misses that quota in 0.06% of runs. With 12 of 15 it would in 0.5%.

### Shortcuts in the two-device check

The old check took each release that a rotation signs for the class's newest bundle. A [shortcut](shortcuts-across-rotations.md) is an older one with a higher version,
and a device that has the successor must refuse it, so the old check demanded going backward. Its replacement ignored shortcuts, which was more than that needed.
A device must now take a shortcut from its partner, in the time for that bundle, if it has had neither the revocation nor a successor. A shortcut also counts as an urgent version
that a later release brings. The explorer's first 640 seeds pass, but for 639. That one has no rotation, and fails alike with the other check:
it found [a holder that could not pass its release on](bugs/evicted-step-strands-a-release.md#the-step-did-not-come-back-if-its-release-had-a-successor).

### The refusal after an unpacked backup

c853730 signed a routine job after a backup was unpacked beside the spare, [which undid a revocation](bugs/job-undoes-revocation-after-unpacked-backup.md). A checker that forbids
the refusal demands that bug. The explorer allows it only if the class's last release was lost and had an urgent version. `bench/checker` also allowed it with a bucket, whose
issuer loses no release with its directory, and no longer does.

### The record's other excuses

The first checker never met these faults, so it said nothing right or wrong of them. Without the fault, each claim is what it was.

| Claim | Why no excuse at all is wrong | It excused | It now excuses |
|---|---|---|---|
| A confirmation is no fresher than the successor | A heartbeat that is dated 5 s ahead and comes 5 s late looks like a prompt one | up to 90 s, after any issuer's clock had been fast | the same, only if a signer of that class was fast before the successor was published |
| A schedule is never early | The issuer's dates are the device's source of time | any issuer's error | only that of a signer of the class |
| No theft is suspected without one | After the key is replaced, the alarm stays, and the class shows only a conflict | every alarm, while any class had an excused conflict; after a snapshot, every claim about that status | an alarm whose own classes were all signed apart |
| No dispute without a conflict | A device must dispute a release that leaves out its revocation | every dispute in one class, and all after a bucket's restore | one whose device's last revocation was made while the signers were apart |
| An acknowledged release is in the log | A restore takes it from a machine that has no other record | that class's releases during the whole fault | those between the copy and its restore |
| The fleet ends on the last decision | A slow clock gives a later release an earlier date | any unacknowledged winner, after any wrong clock | one whose command ended after that decision began, or the release of its date |

One attempt failed. We first required the class of a theft alarm to have `suspected_theft` in the JSON. Six true alarms of one record did not, since their key had been replaced, and only the message names the class.

## What the record had missed

- **An outage revocation that replaces an overheard one.** The claim looked only at routine rivals, and the load seldom crossed two revocations. The fault `crossed` does so on purpose.
  On 0.2.0 it showed the missing conflict, and the lost versions to go back to, in both of its two tries.
- **A wrong bundle in a halt without the bucket.** The claim skipped every machine that might not know the newest release. Such a halt must now keep the general bundle of some rollout,
  and of none older than that machine's own last release.

## A daemon that stopped unasked

In one record a device's daemon stopped in good order, and the load had sent it no signal. By reading, the program has one way to that stop: the thread that waits for SIGTERM and SIGINT.
Every failure exits with 1. Its hooks' keepers send only SIGSTOP and SIGKILL, and the load marks a daemon before it signals it. A signal to the group would have stopped the other 30 daemons.
So a signal came from outside, to that process or one of its threads. That machine had 32,768 process ids and many other tests, so an id that someone had saved was soon another's.
We could not show who sent it, since the log does not say.

## Excuses that came with later fixes

A second reader found three new excuses in `bench/checker` to be wider than their causes.

| Excuse | It allowed | It now allows |
|---|---|---|
| A dispute on the newest version | any urgent publication but a sure forebear, and any at all if the shown version was unknown | one that had begun, was not surely refused, and may have been made apart from the shown one |
| An urgent halt is refused for a silent machine | any such refusal after the first restore | one during a fault, or while more directories have been replaced than ids dismissed |
| An urgent halt is refused for another cause | any cause, after the first restore or without the bucket | only the cause that holds. A restore counts until the class is published again, and a missed rotation until it is published under the latest root |

Nine doctored records show them: five disputes, one of which names a true forebear, and one refusal for each of the four causes.

Narrower rules would fault a right product:

- **A dispute may name a later publication.** In one real run a device rightly named a revocation that began 2 s after the shown one had ended, on a machine without the bucket.
  Even a sure successor may be named, if a rotation signed the older bundle again.
- **It may name a failed one.** A command that is killed, or loses the bucket's reply, may have committed. Only a refusal rules that out.
- **One dismissal does not end the silence.** While a slow writer has the turn, status goes by the last roll call, which a directory may have answered before it was replaced. So the checker counts ids.
  A dismissal no longer counts once the bucket is restored to before it, although a spare usually remembers it.

The three kept records of real runs have true disputes, and still pass. None has a halt, so the rules for halts rest on reading the issuer and on made-up records.

### A third reading

Two of those narrower excuses were still too wide, and one check was missing. The checker passed five doctored records that it now catches.

| Check | It passed | It now requires |
|---|---|---|
| A dispute on the newest version | a false one, if a machine that had forgotten the revocation gave another bundle the same version. It looked the shown release up by version alone | that the bundle with the device's own hash was made apart from the revocation |
| An urgent halt is refused for a silent machine | that refusal during any fault of either machine, even a flood on the other's radio or a pause of the refuser's own daemon | that the other machine's daemon was down, paused, on a full disk or without the bucket, within the 15 s for which a request can hang |
| `only_the_gone_are_silent`, which is new | any number of silent ids, since the operator dismisses them by path | no more ids than directories were replaced |

The named revocation is still looked up by version alone. A device gives only that number, so it is right if either bundle was made apart.

### Still open

The second reader also found these, which are unchanged:

- `merge_tests::work_apart` accepts any `Unreviewed` refusal.
- The history explorer accepts any `Undoes`, `NoVersion`, `NoCopy` or `Ambiguous` refusal of a rollback.
- In `tests/record/check.py`, `made_up` excuses C4 for a class's whole run, M6 lets a delegated `dis` head go back within an epoch, and B3 skips faked clocks.
