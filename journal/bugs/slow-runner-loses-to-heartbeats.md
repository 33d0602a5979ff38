# A runner on a slow line could not publish beside a daemon

Script: `slow_link_publish_loses_to_heartbeats`.

- **Found by** a model that tested the issuer.
- **How it showed.** With a catalog of 140 KB, a runner at 36 kbit/s could not publish 16 urgent bytes.
- **Cause.** Each heartbeat rewrites the whole catalog, and the runner needs over a minute to read and swap it.
- **Fix.** A writer whose swap has taken 5 s keeps a file `turn` in the bucket, and daemons put their heartbeats off while it is
  there. It expires after 45 s unless it is written again. A heartbeat's own swap never asks for the turn.
- **Wrong guess.** The first plan was to take the heartbeat's counter out of the catalog. But each heartbeat raises the catalog's
  generation, by which a daemon that was cut off notices a bucket that was restored meanwhile. It would then have confirmed old policy.
  Compressing the catalog would only have moved the limit. Neither was built.
- **Test.** `a_writer_that_is_slower_than_the_heartbeats_gets_its_turn_and_gives_it_back`. The script takes 195 s of its 300, in three runs of three.
- **Cost.** One more GET for each heartbeat. Nothing is confirmed while a slow writer swaps the catalog, which at 36 kbit/s takes a
  minute or two.
