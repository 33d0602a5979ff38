# Retries on a radio with a long round trip use up the reserve (open)

It has no script, and has not been tried on the real programs.

- **Found by** a model that added stories of passes to the explorer: one of the first few dozen, drawn by `passes::draw(55)`.
- **How it showed.** A truck and the issuer shared a radio of 1.9 Mbit/s with 600 ms of latency, and both had spent their general
  buckets. The truck got two of three revocations, each of which had a large routine successor.
- **Cause.** A radio whose driver gives no round trip retries by its slots, here dozens of times before the first answer. Each retry
  carries a page of 64 classes, about 700 bytes, and the reserve pays. The holder also took the retries for refusals of its shortcut.
- **Tried.** The holder now counts such requests only a second apart. The truck's retries are unchanged: without their pages, a radio
  whose upkeep is spent could not learn of another revocation. They need a ration, as a wire's reports have.
