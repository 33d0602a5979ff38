# Retries on a radio with a long round trip used up the reserve

It has no script, and has not been tried on the real programs.

- **Found by** a model that added stories of passes to the explorer: one of the first few dozen, drawn by `passes::draw(55)`.
- **How it showed.** A truck and the issuer shared a radio of 1.9 Mbit/s with 600 ms of latency, and both had spent their general
  buckets. The truck got two of three revocations, each of which had a large routine successor.
- **Cause.** A radio whose driver gives no round trip retries by its slots, here dozens of times before the first answer. Each retry
  carries a page of 64 classes, about 700 bytes, and the reserve pays. The holder also took the retries for refusals of its shortcut.
- **Fix.** The holder counts such requests only a second apart. On a spent budget the pauses between retries double from a second after the
  third. They start afresh with new symbols, a new need or a new holder.
- **Tried.** Leaving the pages out would keep a radio whose upkeep is spent from learning of another revocation.
- **Test.** `retries_on_a_radio_with_a_long_round_trip_...` in `driftcast-core/tests/core/reserves.rs`. With 3 s of latency the truck sends 14 KB in all, where it sent 24.
- **Cost.** A spent truck that loses four requests in a row waits a second for the fifth.
