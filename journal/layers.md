# Layers that the compiler enforces

## The problem

Eighty-seven files of the core formed one import cycle, and 30 of the issuer. The issuer and the store imported `Node`, so an edit to a radio's timer
rebuilt every crate. Link-time optimisation was 70% of a rebuild, and 44 test programs were linked.

## What was done

- Three crates lie below the node: `base`, `patch` and `format`. `driftcast-core` exports them under the old paths.
- `link/` has a folder for each medium and one for budgets. The issuer has `history/`, `build/`, `replica/`, `roots/` and `publish/`.
- The tests are six programs. `embedded` stays alone, as it reads its own process's signal masks.
- The profile `quick` is a release without link-time optimisation. On seven cases the simulator took 3 to 22% more processor time with it, and
  on `flood` 18% less; these are single runs on a busy machine.

## How the issuer and the store lose the node

They need two things of it: what it has heard, and to run its jobs.

| Option | Why not |
|---|---|
| Move `Feed` and `settle` into the program | The lab needs them too, and the documented `driftcast_issuer::Feed` and `driftcast_store::settle` would break |
| A Cargo feature for those two files | Every real build turns it on, so nothing is gained and nothing enforced |
| A `Relay` trait in `format`, with `Config` and `Event` beside it | Chosen. It has two methods, and callers do not change |

## The cost

About twenty functions that were private to the core are now public and hidden from the docs, since the node calls them across a crate's edge.
Three of them make a verified type without the check: `Release::open`, `Heartbeat::open` and `VerifiedBundle::drafted`. Another crate could now
misuse them. A token from `check_head` would close the first two.

## The check, and a wrong guess

`events.jsonl` is the same byte for byte on `yard`, `liars`, `flood`, `convoy`, `sleepy-sensors`, `patchy-cell`, `pass-patch` and `sat-patch`, at seed 7.
At first four of them differed, in one line of totals, and I suspected the changed signature of the memo. The cause was `--stop-early`, which changes
the bytes that are counted after the last delivery. Without it every record was equal.
