# A truck pays for every delegate's heartbeat

Script: `truck_pays_for_every_delegates_heartbeat`.

- **Found by** a model that tested the fixes to gateways.
- **How it shows.** With six delegates, each confirmation costs 810 bytes more, on a truck that takes none of their classes.
- **Cause.** [The answer to a request for a heartbeat](metered-truck-never-confirms-a-delegated-class.md) has every delegate's.
- **Fix.** A truck that relays no other classes [tells its gateway which it takes](../only-the-classes-taken.md), and the script's confirmation now costs 277 bytes. A truck that relays still gets them all, since its neighbours need them.
