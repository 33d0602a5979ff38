# A revived class's retirement could be replayed

- **Script:** `unheard_revival_lets_retirement_be_replayed`
- **Found by:** A model that fixed the store.
- **How it showed:** A device that had lost its floor and its data got a delegate's retirement and the issuer's fresh heartbeat, but not the delegate's.
  It showed `retired` for a class that the delegate had revived, and `--max-age` passed.
- **Cause:** A retirement counted without the delegate's heartbeat. That had been chosen, since a delegate that retires its class and stops
  would otherwise leave the class `waiting` for good.
- **A fix of a part:** The issuer's heartbeat gives a lower bound for each delegated class, for about 15 bytes each. That helps only once the issuer has heard of the revival.
- **Fix:** A retirement needs the same heartbeats as any other release of the class. A stopped delegate and a hidden one look alike, so the device waits for both.
- **Tests:** `a_delegates_retirement_counts_only_beside_its_heartbeat_that_lists_no_later_release`,
  `a_retirement_is_not_replayed_once_the_issuer_has_heard_of_the_revival` and `removing_a_delegate_that_has_stopped_ends_the_wait_for_its_retirement`.
- **Cost:** On a device without its floor, the class is `waiting` and `--max-age` fails until the delegate runs again or the issuer removes its key and retires the class itself. It has no bundle either way.
