# Evidence only grows

A history drops old marks, and the gap passes for the ancestor of every lower version. A *stray* is a decision that no gap may hide. Five bugs
lost an alarm because a merge or a compaction dropped a stray, or never made one.

## Telling "never knew" from "has answered"

A merge dropped the older replica's strays, since the newer one may have answered them and forgotten that.

| Option | Result |
|---|---|
| Keep the union of the strays | A machine that returns after 64 decisions raises every settled conflict again |
| Find the strays again after each merge | The evidence is gone by then: both logs have the line, or the statement was dropped |
| Keep the union, and a list of the answered ones | Chosen. It takes about nine bytes for each, and at most 64 for a class |

Accepted defeats are no longer dropped with their marks either. An earlier program drops the new lists when it writes the state. That can bring a
settled conflict back, or end the alarm over a bypassed loser.

`replica/strays.rs` is the one place that makes strays when two accounts meet, whether the second is a replica or a release that was heard.
Before, hearing read the statements and merging read the logs, and each missed what the other would have found.

## A decision that answers nothing

Each new decision names every head, so a routine job or a plain `revoke` ended a conflict that nobody had seen.

| Option | Result |
|---|---|
| Refuse the job in every conflict | Hourly jobs and routine halts would stop where no revocation is at stake |
| Do not name the losers | They could win against the new decision |
| Name them, and keep them on record as *bypassed* | Chosen. The alarm lasts until `settle`, an urgent publication or `revoke --overrule` |

At first a bypassed loser was compared with the winner as any rival is. Its ancestry is dropped in time, and jobs were then refused for a
revocation that both sides had. Only their urgent versions are compared now.

## What the order of merges can change

`replica/merge_tests.rs` merges three real replicas in every order and grouping, after each signer has revoked apart. The winner, the conflict,
the refusal of routine jobs and the suspicion of theft are always the same.

An earlier program's statement tells only which revocations its signer had heard of. Its routine decision is in conflict with another signer's only if they meet before a gap hides
one. Later statements [tell of all decisions](bugs/missed-routine-release-hid-a-conflict.md).
