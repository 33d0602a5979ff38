# After a truck's restarts, a UDP wire crawled for a minute or more

Script: `restarts_make_small_mtu_wire_crawl`, which a Rust test has replaced.

- **Found by** a model that tested the operator's tools.
- **How it showed.** On loopback with `mtu=200`, a revocation of 30 KB took 39 to 110 s in place of 0.2 s.
- **Cause.** A restarted peer's count of received bytes starts at zero. `Tally` took a fall of less than the largest window for
  reordered polls, and booked all of it as missing. No report can lose more than was sent for it, so the next 50 KB were each
  reported as lost, and the window was cut to 4 kbit/s. It takes a peer whose last run received less than an earlier run's window.
- **Fix.** Any fall starts a new count.
- **Wrong guess.** That the small MTU was the trigger. It only makes the same false loss last for more rounds, each with a cut.
- **Test.** `a_receiver_that_restarts_between_transfers_...` in `driftcast/src/link/udp/flow_tests.rs`. Restarts in the middle of a
  modelled transfer did not show it, since that window is too small beside the count.
- **Cost.** A report whose poll has overtaken the one before it shows no loss. The modelled paths with reordering take as long as before.
