# A killed publication was refused when it was run again

- **Found by** a tester, as a lead, and then shown on the real program by a kill just after the bucket took the catalog.
- **How it showed.** The same command, seconds later, exited with 1 and said that it would have undone another. That other was itself.
  An urgent one was refused too.
- **Cause.** A commit is dated after it is made. One with no date may have come after the next command began.
- **Fix.** A decision for the very same bundle holds up no publication, since nothing of it is undone. Every other decision still does.
- **Test.** `a_decision_that_may_have_come_after_the_start_...` in the issuer's `starts.rs`.
- **Limits.** Another bundle is still refused once, as the manual says, since the order is unknown.
- **Cost.** None.
