# A truck stayed with a stale static mirror for a quarter of an hour

Script: `truck_stays_with_a_stale_static_mirror`.

- **Found by** a model that tested gateways and mirrors.
- **How it showed.** The writer of one of a name's two static mirrors died. A truck with default options lacked a revocation after eleven minutes, and
  its status did not call the mirror stale. With `confirm=1m` it moved after five or six.
- **Cause.** Only `heartbeats` shows staleness. It is fetched every `confirm`, which is 15 minutes, and must then be 5 minutes old, so up to 20
  can pass. A UDP link makes spot checks if its name has several addresses, and a mirror's link makes none.
- **Fix.** If the name has several addresses, or a proxy hides them, heartbeats are fetched at least every four minutes. After a move for a stale
  heartbeat, the next server's is fetched at once. Otherwise the old complaint would send the truck straight back.
- **Options.** UDP's six minutes and the five that make a heartbeat stale add up to eleven. Four give nine. Checks on a name with one address
  would cost every truck, and give it nowhere to go.
- **Cost.** Such a truck fetches about 450 heartbeats a day from a static mirror instead of 100, beside its 1,440 polls. Its held polls last
  four minutes instead of ten. These numbers are computed.
- **Left open.** [A spent truck](spent-truck-stays-with-a-stale-mirror.md).
