# A withheld in-between release delayed the one that it had replaced

No script.

- **Found by** the explorer, at seed 140.
- **How it showed.** A truck met a holder of an urgent version that it lacked, and did not fetch it at once.
- **Cause.** A liar had replaced the truck's in-between release with another, and gave nothing of it. A replaced release
  with no symbols was forgotten, and its statement refused for up to 9 s.
- **Fix.** While neither has brought a symbol, the replaced one is kept as the reserve and asked for too. Its first symbol
  promotes it.
- **Test.** `a_withheld_in_between_release_does_not_delay_the_one_that_it_replaced`, in
  `crates/driftcast-core/tests/core/superseding/room.rs`. The seed had stopped failing when an unrelated change to the radio
  moved its timing, so it proves nothing.
- **Cost.** One more request, while a device lacks three releases of a class.
- **Left.** There is one reserve. A liar with several withheld releases, or one that gives a few symbols, still causes the
  wait that the protocol states. Seeds 9200625, 7000704, 5079 and 5671 fail the explorer's check of pairs by that wait, of 3 s.
