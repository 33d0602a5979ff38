# Why 8 MB over loopback took twice as long as in format 1

[wire-supply.md](wire-supply.md) supersedes its last figures.

The two node threads used about as much processor time as in format 1 (85 against 75 ms each), so the time was spent waiting.
The first suspects, the sender's work for each frame and the minting, were wrong. A count of system calls in each 10 ms
showed two kinds of wait.

**Slow start could stick.** A receiver that was off its core for a few milliseconds made the first packet train look slow.
The pace was then held to 1.25 times that capacity. On a path of under about 16 ms, so little was in flight that the window
never reached the limit that ends slow start, and a whole transfer ran at about 30 Mbit/s. Now the estimate follows the
delivery rate. On the modelled path of 1 Gbit/s and 1 ms, with one pause of 5 ms, the worst case fell from 27 times the
limit to 1.4. Doing so on every path made lossy long ones worse (1.7 to 4.8 times the limit at 50 Mbit/s, 30 ms and 1%), so
it is done only where the window cannot reach its limit. The other modelled paths give the same figures as before.

**The holder ran out once in every 4 MB.** It serves a request's blocks in turn, so they end together, and the next request
found nothing minted. A wire's request now takes in later blocks while under 2 MB is left to come. Serving blocks in order
was not tried: two holders would send the same block at once.

| build | median of 10 alternate runs | range |
|---|---|---|
| format 1 | 308 ms | 151 to 416 |
| before | 598 ms | 327 to 1,721 |
| both changes | 328 ms | 188 to 633 |

The host's load was about 100 on 32 cores. The last row was measured before the first change was narrowed to short paths.
Sealing, assembling and activating still take about 105 ms, against 90.

A second series of 11, at a load of about 160, showed far less, since slow start seldom stuck in it. Neither series shows
the gain of the second change by itself beyond the noise, and neither was on a quiet host.

| build | median | range |
|---|---|---|
| format 1 | 390 ms | 209 to 636 |
| before | 470 ms | 253 to 991 |
| slow start alone | 480 ms | 269 to 697 |
| both changes, as kept | 456 ms | 229 to 671 |

On a quiet 32-core host, in turn with format 1, the medians of three runs of `transfer` were 175, 187 and 112 Mbit/s before both
changes (`e2188b1`), and 277, 274 and 261 after them (`e6644a9`). Format 1 gave 343 to 473 over the six runs.
