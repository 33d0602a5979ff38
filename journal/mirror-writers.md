# A mirror's writer does urgent work first

## The problem

One thread did everything, in steps: list the mirror, write some blocks, swap the head, read some files back. Each step was meant to be short, and four scripts showed that it was not.

| Script | What stood before the revocation | 0.2.0 | Now |
|---|---|---|---|
| `long_listing_stops_a_mirror_on_a_slow_line` | A listing of 811 payloads at 36 kbit/s, which also outlasted its own limit | none in 600 s | 1 s |
| `busy_classes_keep_a_large_revocation_out_of_a_bucket` | Short routine payloads, which ranked before a long urgent one | none in 600 s | 10 s, with a `poll` of 10 s |
| `long_block_keeps_a_revocation_out_of_a_bucket` | One block of a routine 1.4 MB, at 32 kbit/s | 155 s | 2 s |
| `idle_writer_downloads_two_blocks_a_minute` | Reading two whole blocks back in each round | 1,031 kB in the first round | 322 kB |

Each figure is one run on a busy machine. The cause was the same in all: the size of a unit of work was set by the mirror and the line, and not by the writer.

## Options for the uploads

| Option | Verdict |
|---|---|
| Rank urgency before length, and keep one thread | It mends the second script only. A block that has begun still takes up to six minutes |
| Cancel a routine upload when a revocation comes | With a revocation every five minutes, no block of 1.5 MB would ever finish on a slow line |
| Upload in parts | S3's parts have at least 5 MB |
| Strict priority over several threads | Small revocations could starve a large one, and a revoked class's checkpoint of 100 MB would stop all routine news |
| **A lane for each of five kinds** | A kind waits for no block of another. Routine lanes begin nothing while a revocation's own payloads are unwritten |

Only the last was built; the others fail by the arithmetic given. The lanes share the line as TCP does, so a revocation has at worst a fifth of it. A lane of small files writes
eight at once, and so do statements, since their time is the bucket's delay. That alone takes sixty classes' statements from 15 s to 2 s at 0.25 s a request (computed).

## Working without a listing

A step listed the mirror so that it knew what the head may name. The writer now remembers that (`mirror/files.rs`). It believes its own writes, and what a new entry of the head says.
A listing from the inspector's thread overrules whatever was learnt before it began. The writer waits for a listing only if the head is missing, or has a new entry without a statement.

A writer that restarts on that slow line has a revocation in the mirror after 2 s, and its listing of 263 kB ends without an error.
It also reads no statement that its node has. A restart with 64 classes cost 192 requests before the first revocation, and now costs none. That hid a second fault by itself:
[one lost and one unreadable statement stopped the writer](bugs/lost-and-unreadable-statements-stop-a-mirror.md).

The cost is a window. If something removes a file, the head can name it until the next listing, where any step used to notice. An idle writer had that minute before too.

## Reading back

The old check minted a block and compared all of it. It discarded a failed read, and a batch ended only after a whole file.

- A block is now read by ranges and checked against its own proofs, as a truck does. That needs no minting, and works for a payload that the writer lacks.
- All passes share one allowance of 256 kB a minute, and an overdraft is carried on. Five rounds read 1.32 MB, where 0.2.0 was measured at 5.9 and 11.8 on other mirrors.
- A server that ignores ranges sends whole blocks. At first their overdraft stopped all reading, and an archived revocation beside twelve large ones stayed for over ten minutes. Short files now keep half.
- The first record of a file shows that it was archived, locked or replaced, for about 1 kB. Such looks reach 120 revocations' files in five minutes, where whole reads reached 40.
- Damage by a write changes the file's time or ETag, which the listing already gives. A changed file is read first. After a restart there is nothing to compare with, so the newest
  goes first. That alone took `large_mirror_keeps_an_older_revocation_damaged` from over 600 s to the first round.
- A read that fails while `heartbeats` can be read is the file's fault. The file is written again, read again, and named in status until that succeeds. It is written at most once in ten
  minutes, or a missing permission would upload the mirror without end.

To read all of every revocation in five minutes cannot be bounded, since a class includes its last revocation for good. So rot that changes neither a file's start nor its stamp can still
take hours to find, in a large mirror's older files.

## A mirror that lacks a payload

`--serve` showed `up` on a gateway whose disk was full, since the writer had written all that the node had. Status now asks what a reader would: whether each class's newest release can be
had from nothing, and whether the node holds a payload of it that is not written yet. After 30 s without, the mirror is down. The same rule reports an upload that hangs, so the lanes need no watch of their own.
A gateway that takes minutes over a large bundle shows its mirror as down meanwhile, which is true.

## What failed

Two scripts first ran the writer under a fast clock. libfaketime stretches the standard library's timed waits instead of shortening them, so the writer seemed to stall. Both now run in real time.
