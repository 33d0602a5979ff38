# Patching inside wrappers

[every-version-in-32-mb.md](every-version-in-32-mb.md) supersedes what this says a small device falls back on.

**Problem.** Base64 and compression spread a small change over every byte after it. Five serials added to a 4 MB CRL in PEM
cost 1,054 KB with `zstd --patch-from` and 1,262 KB with bsdiff, against 403 bytes for the same CRL in DER. Five names added
to a list in an OPA bundle cost 450 KB. The active bytes must stay exactly those published.

**Shape.** Unwrapping is a pure function from bytes to bytes, with an inverse. A wrapped patch is an ordinary patch between
unwrapped versions, so the differ knows nothing of wrappers, and wrappers nest for free. Stretches are found by signature,
as in file carving. That needs no zip or tar parser: a zip's headers, checksums and directory stay plain bytes, and the
differ deals with them. A zip of 1,400 small members with one added costs 456 bytes.

## Deflate

| Option | zlib's gzip | OPA (Go) | |
|---|---|---|---|
| Find zlib's settings, and call zlib | about 50 | fails | from the design study, not built again |
| `preflate-rs` | 50 if told the level, else 10,500 | 13,098 | the same |
| Undo only the Huffman stage | 1,300 | 1,320 | the same |
| **Predict tokens and tables, and list the misses** | 97 | 103 | built; the content's own patch is 68 |

The study's figures are for its own list, so compare their orders of magnitude. I chose to own the predictor, about 900
lines, for three reasons. It is the only option that is small for Go. Its bytes depend on no library's version. And it
degrades gently, because a miss names a match by its *rank* among the places where those bytes occur. A distance changes
whenever anything is inserted between the two places, and a rank does not.

One step of the CISA catalogue, whose own patch is 96 bytes:

| Compressor | Patch | Why |
|---|---|---|
| gzip -1, -3, -4, -6, -9; zlib | 116 to 129 | predicted exactly |
| Go, levels 2, 6, 9 and Huffman only | 115 to 119 | predicted exactly, with package-merge tables |
| gzip --rsyncable, pigz | 141, 191 | a few misses at each flush |
| Node.js | 172 | no profile; ranks keep the misses local |
| libdeflate | 546 | no profile, and its tables are spelt out |
| Go, level 1 | 2,124 | it cuts its input at fixed offsets, so an insertion moves every later cut |
| 7-Zip, Zopfli | 3,975; 4,926 | **over the 3 KB target** |

7-Zip and Zopfli price each match by the statistics of its block, so an insertion changes choices far away. Only their own
code could predict that. I diffed the recipe's parts alone to see whether modelling their tables would do: the tables are
599 bytes for 7-Zip and 215 for Zopfli, and the changed matches 2,877 and 4,500, so it would not. They still cost 3% to 4% of the file, and `publish` names the cause when a patch is large.

Tables had to be predicted too: blocks end after a fixed count of tokens, so one insertion changes every later table.

## zstd and xz

Both are redone by the library, after a search for its settings that stops at the first wrong block. Files from Debian's xz
5.4 and from conda-forge's come back. zstd 1.5.7 comes back at levels 3 and 19 (104 bytes). zstd 1.5.4, which Debian 12
ships, comes back at level 1 but not at 3, 9 or 19, so those files still cost their whole size. Levels 3 and 9 differ from
the first block on, so it is the match finders that changed, and no setting undoes that. A predictor as for deflate would
need zstd's entropy stage and repeat offsets written again, and was not tried.

I first compared whole xz files, which failed for `xz -9` and for threads, the default since xz 5.6. Only their headers
differ. The patch now carries the bytes around the block, which costs 57 bytes and covers both.

xz is dear: 8 MB of content takes 8 s and 112 MB to redo. So these two stop at 8 MiB, and never appear in a checkpoint,
which is what a small device falls back on.

## Bounds

Content is limited to eight times the bundle, from 32 MiB to 100 MB, and to four levels. Failed attempts are charged too.
The predictor gives up after 160 chain steps a byte; the slowest input that I found, two random letters under `gzip -9`,
takes 4.6 s a MB to apply, against 0.1 s for JSON. A run of wrapped patches unwraps once, which saves 150 ms a step for
1.3 MB of gzip. The patch states its memory. Against peak RSS on 16 patches of all forms, the figure was at most 1 MB
too low and at most 7 MB too high. libFuzzer ran 37,000 inputs on recipes and 505,000 on patches without a failure.

## What went wrong

- The `n` of an escaped `\n` is a base64 digit, so PEM inside JSON was first missed.
- I expected to need a profile for every compressor. Ranks made Node.js and libdeflate good enough without one.
