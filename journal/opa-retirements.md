# What OPA has in force, and what a retirement removes

## The problem

A series of bugs came from one mechanism: the device guessed what OPA held, and swept it out at a retirement. It parsed each bundle's keys,
claimed them, and then claimed everything. That [removed data which was not the class's](bugs/opa-retirement-guessed.md), and still
missed some that was. An OPA that verifies signatures refused all of it. And only a refused retirement raised an alarm: a refused
revocation [looked healthy](bugs/policy-out-of-force-looked-healthy.md).

## What OPA does

From `v1/bundle/` in its repository, and then OPA 1.17 behind a device's API. The first bundle had the data `a`.

| First bundle | Second bundle | `a` afterwards | Data from OPA's own API |
|---|---|---|---|
| roots | other roots, wider or narrower | gone | stays, outside the new roots |
| no roots | no roots, even with no data file or no file at all | gone | OPA takes none meanwhile |
| no roots | roots, or an empty list of them | **stays** | OPA takes it from then on |
| roots | no roots | gone | **gone** |

So only a change between the two kinds is harmful, and no later bundle can mend it without harm. The last column is from the source, and
the scripts bear out its first and third rows.

## Options

| Option | Why, or why not |
|---|---|
| Sweep by keys, as before | 581 lines, which lost data in three scripts and left some in two. |
| Refuse every bundle without roots | The simplest. But `opa build` names none by default, so the guide's own class could no longer be revoked. |
| Compare with the bundles that the issuer keeps | It keeps 16, a retirement or another file hides the kind, and a rebuilt issuer has none. |
| Keep the kind in the issuer's state | A rebuilt issuer and a delegate lose it, and a device that skipped versions never learns it. |
| **Sign the kind into each release** | Chosen. Whoever hears the newest release knows the whole history, for 3 bytes in classes of tar files. |

Dropping the roots is refused too, though OPA cleans up after it. It wipes OPA's own data, and the class could never go back.

For signed bundles, publishing an empty one before `retire` is not enough, since a truck that skips it sees only the retirement. A retirement
with a length of its own would be invalid to 3f2bd40, so the empty bundle is an optional field, which that release skips and stores. After its
upgrade the truck serves it. One made by `opa build` has 571 bytes with HS256 and 1,077 with RSA-4096, and a beam repeats them with the statement.
We meant to require an empty list of roots, but `opa build` refuses that, so it may keep the class's roots.

The claim on all data now comes first, where it used to follow a plain empty bundle. While OPA has a bundle without roots it can have no other,
so it always takes the claim. In the old order a waiting class could load in between, and the data then stayed. Three refusals show that OPA
has no such bundle, and it gets the plain one.

## When OPA is behind

| Rule | What goes wrong |
|---|---|
| Behind from each activation until OPA confirms it | An OPA that polls by the clock is in fault for up to four minutes at every release. |
| Behind only after a refusal | One that cannot reach the API, or a stopped device after an import, looks healthy. |
| **Three requests without an acceptance, or 150 s without a request** | Chosen. OPA's first retries come within a second. |

Our first version gave the 150 s once. A test showed that an OPA which polls every two minutes needs them twice: to fetch, and to confirm. A
request that only renews a long poll is no acceptance, or one OPA's polls would hide another's refusals.

## Two cases that no design can tell apart

The device sees only OPA's requests, and has no access to its data.

1. **A class that an earlier issuer changed from no roots to roots.** In one run `data.permits` is left from the first bundle. In the other a
   program has since put its own `permits` there. The requests are the same, and the first must go while the second must stay. So nothing is
   claimed, and `--max-age` fails until OPA restarts, which is right in both. This is no silent wrong answer, unless neither the issuer's last 16
   versions nor the device's records reach back to the bundle without roots. The upgrade's one restart of OPA covers that.
2. **An OPA that starts after a class without roots was retired.** In one run it has loaded the retired data from its disk. In the other it has
   nothing of the class, and a program gave it data before its first request. Both send no ETag. The claim goes to both, since retired permits are worse,
   and the class's own bundle did the same at every start. It ends when the class leaves OPA's config.

## A second reading

A model that wrote none of the above tried both cases, and compared the ported scripts with those of 3f2bd40.

- **The first case was claimed too widely.** Its two runs need an OPA that has loaded the bundle with roots. One that refused that bundle, or whose truck
  skipped it, still names the bundle without roots in its requests, and can have no data but the class's. It now gets the claim on all data, and
  `retirement_after_unloadable_release_leaves_data` has its first verdict back.
- **For an OPA that has loaded the bundle with roots, the first case stands.** `retirement_after_roots_were_added_leaves_data` and
  `data_from_before_upgrade_stays_in_opa` are weaker than they were, since they accept an alarm. They have to be, since `retirement_sweeps_pushed_data` shows the
  device the same requests and wants the data kept. A device could avoid the case by serving the claim on all data between the two bundles. That was not
  built, because OPA would have no policy for a poll, or for good if it refused the second bundle. The other ports are as strict.
- **The second case stands.** A device that remembered an acceptance could spare one OPA, but a second OPA that persists its bundles sends the same request.
  Counting the starts of OPA that fetched the class against the acceptances would spare only an OPA that never restarted while the class lived, so that was not built.
  `retired_class_wipes_a_restarted_opa` and `second_persisting_opa_keeps_retired_data` are the two runs.
- **There is a third.** After a retirement, an OPA that no longer names the class looks like one that has yet to ask. Silence was believed after 150 s, so
  `--max-age` passed while an OPA that polls every five minutes enforced the retired class. A limit of twice OPA's last pause
  still missed an OPA that is out of reach, so now [silence ends no fault](bugs/opa-out-of-reach-keeps-a-retired-class.md).
- **A release's word for its roots is not enough.** A thief could state roots for a bundle without them, whose data would then outlast `revoke` with no
  alarm. So the device reads each bundle once when OPA first asks for it. That was found by reading, and its cost in time was not measured.
- **The manual's way to gain roots failed for signed bundles.** A signed empty bundle without roots claims all data for as long as OPA asks for it, so OPA refused the new class
  at two starts of three. The manual now has the new class replace the old one in OPA's config.

## Asking OPA what it has

The second case above was claimed too widely, and both readings missed why: they took OPA's requests as the only evidence, but what OPA *refuses* is evidence too.
`retired_class_wipes_a_restarted_opa` showed the loss with OPA's default settings.

| Option | Result with OPA 1.17 |
|---|---|
| Ask `GET /v1/data/system/bundles`, at an address that the operator gives | It tells every case apart, but only where it is configured. Without it, a persisting OPA keeps retired permits behind an alarm, which `second_persisting_opa_keeps_retired_data` forbids. Not built. |
| A delta bundle that sets a value and removes it again | Every OPA refused it with `storage_not_found_error`, so it told nothing. We had guessed that a patch sees its own writes. |
| **A delta bundle that sets one marker under a root of its own** | Chosen. An OPA with no bundle of that name takes it, and the plain empty bundle then removes the marker. One with `persist: true` refuses every delta, and by OPA's source so does one whose bundle has other roots. After three refusals it gets the claim on all data, as before. |
| A whole bundle whose rule collides with the old data | It needs the old bundle's keys, which is the sweep that was removed. Not built. |

The probe costs an OPA that starts empty one more request, and a persisting one three refusals in its log, which took under 2 s.

Four empty OPAs that all ask before any of them has shown the probe look like one that refuses it.

## A persisting OPA that restarts

A persisting OPA refuses the probe whether its disk has the old bundle or the empty one. So at every start it lost the data that it had been given before its first request (`retired_class_wipes_a_restarted_persisting_opa`).

| Option | Why, or why not |
|---|---|
| Ask OPA at an address that the operator gives | It is exact, but only for those who set it, and they could as well take the class out of OPA's config. Not built. |
| Claim nothing once one OPA has unloaded the class | A second persisting OPA keeps the retired permits, in silence. Not built. |
| Leave a marker in the empty bundle, which makes OPA refuse the claim | It would tell the two apart. But a marker needs a root, and any root makes OPA refuse every other bundle without roots, which may be a revocation. Not built. |
| **Once one OPA has unloaded the class, claim only the names under `data` that its bundles had** | Chosen. A second OPA still loses the retired data, and the first keeps all else. |

This is not the old sweep, which guessed at keys in place of the claim on all data. That claim still goes to the first OPA, and to any that shows a bundle. It also goes to all whenever the names are in any doubt: YAML at the top, an odd name, over 64 of them,
a bundle that could not be read, or a record that is damaged or from 0.2.0. It costs a second pass over each bundle without roots, when OPA first asks for it.

**What is left.** Data of OPA's own is still lost if it has one of the class's names (`retired_class_claims_its_names_in_a_restarted_persisting_opa`). Only the first and third options end that.
No design that sees only OPA's requests, and what it accepts and refuses, can end it without harm elsewhere:

1. Take two runs. In one, an OPA starts with the old bundle on its disk. In the other it starts with the empty bundle, and a program gives it exactly the old bundle's data. That data must go in the first run, and stay in the second.
2. Neither sends an ETag or anything that names it, and the device has seen one OPA unload the class in both.
3. Both refuse every delta. Both judge a whole bundle by the roots of their *other* bundles and by their data, which are the same, since OPA erases the class's own manifest and rules before it checks for conflicts.
4. So only something that the empty bundle left behind could differ, and all that it can leave needs a root. That is the third option, which makes OPA refuse other classes' revocations.

What remains is for the operator to say more, and taking the class out of OPA's config is already that.

**A second reading,** by a model that wrote none of this, agrees with all four points. It played both runs against OPA 1.17 from a plain HTTP server.

- The first requests of the two runs had the same headers, and no ETag.
- Point 4 overlooks that the *old* bundle could leave something behind that lets one answer suit both runs. So it tried a manifest with the root `""`, in the hope that the plain empty bundle would then remove the data in the first run alone.
  OPA kept the data in both, as it does without a manifest. Only named roots had that effect.
- OPA's status reports would tell the runs apart. They need a line in its config, so they are another form of the first option.

A second OPA keeps data under names that the device has forgotten, if the device lost its data while that OPA was down and the class's names then changed.

## A third reading

A model that wrote none of this read the device's side, and ran OPA against the real daemon.

| Tried | Result |
|---|---|
| Four running OPAs at a retirement | [One kept the retired data in silence](bugs/fourth-opa-kept-retired-data.md). It is fixed |
| Four empty OPAs that start together | [One loses data of its own](bugs/opas-that-start-together-look-like-one.md). It is open |
| An OPA that verifies signatures, and restarts | [It loses its own data if the class had no roots](bugs/signed-empty-bundle-wipes-a-restarted-opa.md). It is open |
| The same three with only three OPAs, or with roots | Nothing was lost or left |
| By reading only: a bundle with rules and no data, odd paths in a bundle, a damaged record, a revived class, and the probe beside another class without roots | Nothing was found |

## Cost

- A class cannot gain or lose roots. That takes a new class, and a restart of OPA.
- A class of mixed kinds from an earlier issuer keeps old data behind an alarm, where the sweep removed most of it by itself.
- `publish` unpacks a tar file once more. For a class whose releases do not state their kind, it also reads the newest such file, as does `retire`.
  Of the older ones it reads only those on its own disk, so that no revocation waits for them.
- A device writes a small file for each bundle that OPA loads. An OPA that is taken away leaves an alarm until that file is removed.
