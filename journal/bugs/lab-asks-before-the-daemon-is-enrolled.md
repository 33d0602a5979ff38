# The lab asked a wiped daemon for its status too soon

- **Found by** a run of CI on an overloaded machine.
- **How it showed.** `real_daemons_and_a_real_issuer_take_part_through_floods_and_faults` recorded trouble: the wiped truck's
  directory held no device.
- **Cause.** The lab took an open link for a daemon that had started, but a daemon opens its links before its store. c62db97 does
  the same.
- **Fix.** The lab waits for the first status as it waits for the link.
- **Test.** That test, unchanged. The race was seen once, and no test forces it.
- **Cost.** None.
