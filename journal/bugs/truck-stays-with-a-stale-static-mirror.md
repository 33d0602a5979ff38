# A truck stayed with a stale static mirror for a quarter of an hour

Script: `truck_stays_with_a_stale_static_mirror`.

- **Found by** a model that tested gateways and mirrors.
- **How it showed.** The writer of one of a name's two static mirrors died. A truck with default options lacked a revocation after eleven minutes, and
  its status did not call the mirror stale. With `confirm=1m` it moved after five or six.
- **Likely cause.** Only `heartbeats` shows staleness. It is fetched every `confirm`, which is 15 minutes, and must then be 5 minutes old, so up to 20
  can pass. A UDP link makes spot checks if its name has several addresses, and a mirror's link makes none.
- **Fix.** None yet.
