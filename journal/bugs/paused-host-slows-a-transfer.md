# A transfer crawled after either host was paused

It had no script.

- **Found by** a model that tested the links, which guessed that it was behind one 8 MB fetch that stalled for 65 s.
- **How it showed.** An 8 MB fetch at 20 Mbit/s had 3 s to go when one daemon was stopped with SIGSTOP. After a pause of 30 s it
  took 17 and 33 s more, and after one of 90 s up to 43 s. Whether the 65 s had this cause is unknown, since that run left no record.
- **Cause.** The reports that waited out the pause were taken for the path's round trip. The window shrank for the queue that they
  seemed to show, and was paced over the inflated time, so true samples came only slowly.
- **Fix.** A round trip of over 3 s and eight times the usual draws a poll at once. If that is answered quickly, the flow starts afresh.
  Until then the node's timers keep the usual round trip.
- **What failed.** With a bound of 1 s, a real queue that TCP kept long counted too, and TCP's share fell to 30% on one seed.
- **Test.** `a_transfer_goes_on_at_its_pace_...` in `driftcast/src/link/udp/flow_tests.rs`.
- **Cost.** One poll for each such round trip.

## A woken truck stayed silent for minutes

- **How it showed.** A modem needs a few seconds after a sleep, so that poll was lost. The truck then sent nothing for 120 s, or for 713 s in mid-upload.
- **Cause.** The timeout was still made from the inflated round trip, and was allowed to exceed the keepalive.
- **Fix.** A link that finds that it has slept forgets its polls and sends a new one. No pause between probes is over 50 s. For the other end, which cannot know,
  the timeout is capped until the check is answered, and the check is repeated.
- **What failed.** Using the usual round trip for that timeout raised a transfer's cost at 4 kbit/s to 1.5 times its bytes, since there the spike is a real queue. The cap is 3 s.
- **Test.** `a_report_that_waited_out_a_sleep_...` in the same file.
