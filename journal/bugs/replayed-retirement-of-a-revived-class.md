# A revived class's retirement could be replayed (partly open)

- **Script of what is still open:** `unheard_revival_lets_retirement_be_replayed`
- **Found by:** A model that fixed the store, as the cost of [an undone fix](delegates-retirement-never-counts.md).
- **How it showed:** In virtual time, a device that had lost its floor and its data got the retirement and the issuer's fresh heartbeat, but
  not the delegate's. It showed `retired` for a class that the delegate had revived.
- **Cause:** The issuer's heartbeat gave a lower bound only for its own releases in a delegated class.
- **Fix:** The bound also covers a delegate's release that the issuer has heard. A delegate that retires its class and stops is not waited for.
- **What failed:** No fix is possible while the issuer has not heard of the revival. The device then sees just what it sees after a true
  retirement by a delegate that has stopped. It takes the revival as soon as it hears the delegate.
- **Test:** `a_retirement_is_not_replayed_once_the_issuer_has_heard_of_the_revival`.
- **Cost:** About 15 bytes in the heartbeat for each delegated class. Daemons of the two earlier releases of format 2 were run beside such
  listings, as relays, as devices without a floor and as a delegate, and took no notice of them.
