# A truck pays for every delegate's heartbeat

Script: `truck_pays_for_every_delegates_heartbeat`.

- **Found by** a model that tested the fixes to gateways.
- **How it shows.** With six delegates, each confirmation costs 810 bytes more, on a truck that takes none of their classes.
- **Cause.** [The answer to a request for a heartbeat](metered-truck-never-confirms-a-delegated-class.md) has every delegate's.
- **Not fixed.** A keepalive would have to say which it wants. Without them, every metered truck with a delegated class fails `--max-age`, which is worse.

**Fixed** for a truck that relays no other classes. It tells its gateway which classes it takes, and the script's confirmation fell to 277 bytes. See [only-the-classes-taken.md](../only-the-classes-taken.md).
