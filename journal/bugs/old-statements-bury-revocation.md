# A revocation waited behind 63 old statements

Scripts: `other_fleet_buries_revocation`, `false_adverts_bury_revocation`.

- **Found by** a model that tested radios.
- **How it showed.** Neighbours that seem to lack everything kept a revocation of 14 bytes out for 600 s on a slow radio.
- **Cause.** Statements went in the order that they fell due, and every release that ever had an urgent version was pressing. A
  full table could also evict one that was waiting.
- **Fix.** Turns alternate between the newest urgent version and the asker that lacks least, each weighted by its wait. A release
  is pressing only for one who lacks its urgent version. Only what has been sent, or is no longer asked for, is evicted. A truck
  says more often the pages on which it has seen newer releases.
- **Test.** `another_fleet_that_...` and `a_false_crowd_that_...` in `driftcast-core/tests/core/radios/queues.rs`, with the lacked
  release as the newest and as the oldest. Eviction has no test of its own.
- **What failed.** The other fleet's classes seemed to be news, and took half of the truck's adverts: the oldest release took up
  to 600 s. Only known classes count now.
- **Cost.** A routine release of a class that was once urgent has routine timers. Adverts still name no fleet, so strangers still
  draw answers.
