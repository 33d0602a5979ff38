# The code for starting took a daemon over 48 MB

- **Found by** `a_bundle_larger_than_the_memory_is_fetched_carried_and_served`, which saw 48.4 MB once in CI and passed when it was run alone.
- **Cause.** The daemon allocates 29 MB at that peak, about as 0.2.0 does. But the program has grown by its lists and certificate libraries, and a daemon that fetched at once after its start still had all the code for starting mapped.
  How much the kernel maps depends on how the file was written: a fresh copy of a development build had 22 MB of file pages, and peaked at 52.
- **Fix.** The daemon already unmapped its code after ten idle ticks. It now does so once it has started, too. The fresh copy then had 16 MB of file pages and peaked at 44 to 46 MB, and the linker's own file at 43 to 44.
  Those are clean pages, so the gain is only that the kernel need not reclaim them under a limit. Nothing less is allocated.
- **Wrong guess.** While measuring, a second truck seemed never to activate the bundle. Our script had left out `device init`, so that truck was rightly waiting for the next heartbeat.
