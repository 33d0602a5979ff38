# One sorted set of in-between releases

## The problem

A device that lacks a revocation takes any release that includes it, since no neighbour may have the newest. A relay can announce such a
release and withhold it. The explorer found this at seed 140: a liar replaced the one in-between release, and the honest one was refused for 9 s.
The first fix kept the replaced release as a *reserve*. A liar with two releases, or with a few symbols of one, still cost 3 s for each, and
seeds 9200625, 7000704, 5079 and 5671 failed the check of pairs. By then the choice was spread over four files: the fallback and the cooldowns in
the class, the reserve in the history, the turns in admission, and a table of six cases for which release beats which.

## What was built

`class/in_between.rs` keeps up to 8 releases, with one key. An offered release joins at once while a place is free. The first in the order is
the fallback, and the cheapest way to each of the others is asked for beside it. The reserve is gone as a role. The six cases became one rule:
the last sign of life wins, and a fallback whose symbols have begun has a lead of 3 s. `Class::is_eligible` is the one test of whether the
device may move to a release, and a staged release needs a clause there.

| | Before | After |
|---|---|---|
| The four seeds | all fail | all pass |
| Seven withheld releases, the newest among them, with or without two symbols each | 3 s for each in-between one | the honest one is active within 2 s |
| Lines of the core | | 77 more |

The aim was less code, and that was missed. The cost at run time is up to 7 requests for a class where there was 1, which take turns with the
device's other requests, and as many more statements on disk. Nothing changes in the store's format or in a frame.

## Options

None of those that lost was built, so they have reasons and no numbers.

- **No turns and no cooldowns,** which was the plan. A liar can have more genuine releases than any bound, and can always speak first. Without a
  memory of who has had a turn, the honest release never gets in.
- **A keyed hash of the version and the period decides who holds a place.** It needs no memory and does not depend on who speaks first. But the
  wait has no upper bound, and each period verifies and writes most of the set again, for as long as the liar stays.
- **A turn for each place,** which would go through a liar's stock eight times as fast. A small frame holds two requests, so on a slow link a
  release could lose its place before it had been asked for. There is one turn in 3 s for the whole set.
- **Asking for all in a class that is only relayed.** A metered wire divides what it can spare among the relayed revocations that it asks for,
  so a liar could cut the real one's part to a ninth. Such a class still asks for one at a time.

## A wrong guess

The first version took a member of the set for no news, as it was being asked for anyway. It passed the core's tests and the four seeds. But only
the fallback is asked for by its dearer routes. A neighbour that had the checkpoint and not the patch could then never give a release that a
liar had pushed into second place. So a member that is offered again still gets a turn as the fallback. The test is
`an_in_between_release_comes_by_its_checkpoint_...`.

## What a holder offers

The shortcut, the stand-in and the donor were chosen by the class, again by its history, and again by a mirror, each a little differently. `offers.rs` now has one test
of eligibility and one sort key for all. They did not join the in-between set: that is ordered by signs of life and says what to fetch, where an offer goes by what is held.
The core grew by 24 lines, so the aim of less code was missed again. The records of `yard-edge`, `pass-lossy`, `hidden-pair`, `platoon`, `churn` and `busy-gate` on seed 1 are unchanged.

## What is left

- **A holder that never had the revocation's own release** now [asks for it](shortcuts-across-rotations.md), but not on a radio.
- **The rival and the displaced release** are evidence for the issuer, and are never fetched. The lost release is the floor's own. None of the three
  competes for a place, so they would gain nothing from the set.
