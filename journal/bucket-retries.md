# Waiting out a bucket's hiccup

## The problem

The S3 library was allowed three retries, which span half a second. Three faults came of that, each on the real program.

- Four answers of 500 for one payload counted as its loss, and an 8-byte revocation went out as 838,574 bytes, with a note that
  blamed the content (`moment_of_500s_makes_revocation_whole`).
- At one write a second to a key, as Cloudflare R2 documents, `init` always failed, since it writes `probe` twice.
- A 409 counted as a false condition, so 1.5 s of them made the bucket unfit to "hold the issuer's state".

## Options

| Option | What is wrong with it |
|---|---|
| Raise the library's own limits | It treats a refused connection like a 503, so an operator would wait 20 s to hear of a server that is gone, and 60 s for a write, which is tried three times. It retries 409 only for `If-Match`, and our deletions bypass it. Our limits on silence, of 10 and 15 s, would cut it short. Judged from its source, and not built |
| Retry single HTTP requests below the library | The same limits would have to tell a refusal from silence. Not built |
| Keep the library's half second, and repeat each whole operation for 20 s (chosen) | The library gives a status only as text, which the tests pin |

Each try has the usual limits on silence and a fresh signature, and an upload of several files repeats only those that failed.

A command makes dozens of requests, and a lasting refusal would cost 20 s each. So once a wait has been in vain, each request gets
1 s, until 20 s pass without such a failure. I first meant any success to end that. But with a damaged object the catalog is read
between the failures, and the wait would begin again for each.

An object that answered 500 throughout is read once more after the catalog has been, since an outage may have ended in between.
After a 409 the object is read, and only a changed one means a false condition.

## Figures

Publications by a machine, a standby and fresh runners for 150 s, while a mock refused a share of all requests with 409, 429, 500
or 503. The machine was heavily loaded, so only the counts mean anything.

| Share refused | Succeeded with 3f2bd40 | Succeeded now |
|---|---|---|
| 35% | 62 of 215 | 69 of 69 |
| 60% | 12 of 276 | 29 of 29 |

Every release that succeeded was a patch, in both. With a bucket that answered only 503, `publish` and `issuer status` failed after 23 s,
`publish --without-store` reached a gateway in 0.2 to 0.7 s, and the bucket had that release 0.3 s after its return.

## The cost

A bucket that answers 5xx for good is reported after 20 s, where it was after half a second. A warning comes after 3 s, and
`--without-store` never asks the bucket. A daemon's thread that meets such an answer waits as long, as it did for a silent bucket.
What the machine publishes without the store goes by another thread.

## Line ends

The library panics on a header with a line end, so a key that was saved with `echo` ended a command with status 101. It also took four threads from
`issuer run`, which stayed up and healthy and sent nothing. Values are now trimmed. And any panic ends a daemon, by one hook: a list of
threads to watch would have missed the next new thread, and every task of the API.

## An idle issuer's writes

An idle daemon seemed to write 54 KB/s beside a floor of 203 KB. With a floor of 106 KB on ext4, `/proc/PID/io` gave 28.4 KB/s over
120 s, of which the kernel cancelled 21.7: the test of the floor's room is removed before it reaches the disk. The other 6.7 KB/s are the
three synced copies of the state that each heartbeat writes. Asking for the free space instead would save no write to the disk, and
would miss a user's quota, so the test stays.
