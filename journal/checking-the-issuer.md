# Checking the issuer's history from outside

This adds to [checking-promises.md](checking-promises.md), whose two excuses for wrong clocks it replaces.

## The problem

The checker had one issuer with a directory, and mostly compared versions. An undone revocation has a higher version and
the wrong content, so it passed on a build that undid revocations in several ways. Two of its excuses also lasted for the
rest of a run once a clock had been wrong.

## What a publication knew

Whether a routine release may replace an urgent one depends on whether it knew of it, which a black box does not show.

| Option | Result |
|---|---|
| Read it from the issuer's log or the release's fields | Not built. The checker would believe the code that it checks. |
| Scripted stories, each with its expected answer | Not built. They would say nothing of the 300 other publications in a run. |
| Two bounds, from the checker's own cuts and restores | Chosen. News may cross any link that is not cut, and has surely reached only the same intact machine or bucket. |

The first version let any earlier urgent release, with a restore after it, count as a rival that might win. That excused
nearly everything, and the doctored records showed it. A rival now needs a later date or version.

## Making the faults bite

- In a busy class the next publication hides a wrong result within a second. So each drill has a class of its own.
- In an early run no device had taken a drill's revocation before the restore, since all were being wiped. Two devices now
  suffer no fault, and a drill waits until one has it.
- All threads share one interpreter, and the watchers starved the air: newcomers took 31 to 259 s. With settled devices
  watched a fifth as often, they took 2 to 9 s.

## Results

The load of 32 cores was between 30 and 200. On 007dd0e, `--bucket --seed 401` showed a device giving up a revocation in six of the
seven drills. It broke `urgent_stands`, `merges_keep_urgent`, `conflicts_are_loud` and `decisions_survive`. A run without a bucket
broke `urgent_stands`, by `--unheard` after a restore.

The new issuer had 17 runs on four builds: nine with a directory and eight with a bucket, five of them with `--earlier`. None
broke a claim on content. Healing took up to 170 s.

| Failure | Seen in | Cause |
|---|---|---|
| A publication failed with "No such file" | seed 12, directory | The product. A rival committed, and swept its file between the write and the sync. |
| A refusal with no overlapping publication | seed 2 | The checker. One that was made apart may be merged in the middle of a command. |
| A later publication with a lower version | seed 6 | The checker. A machine that is cut off from a rotation signs in its old epoch. |
| The issuer's copy did not start | seed 8 | The checker ran the earlier build on the new one's files. |

A test of the first also showed worse: two publishers that choose one version share file names, and the loser could remove the
winner's file. Each now writes a draft of its own and renames it.

Retirements, delegates, thieves and twin roots are not drawn. A run with a bucket takes six to nine minutes on a loaded machine, since
the drills come one after another.
