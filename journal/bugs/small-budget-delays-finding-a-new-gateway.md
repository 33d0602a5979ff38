# A small budget delayed finding a new gateway

Script: `small_budget_delays_finding_a_new_gateway`.

- **Found by** a model that tested gateways.
- **How it showed.** With `budget=300kB`, a truck whose gateway was replaced lacked a revocation after 600 s, with 99% of its budget left. A name that no longer existed was instead looked up too often.
- **Cause.** Every lookup, even the one at the start, began a pause of over 12 minutes. A name with no address had a sixteenth of that pause, which hardly grew.
- **Fix.** The first lookup after a failure goes at once, and the next within eight minutes, while lookups are within their part of the budget. The pause for a name with no address grows quickly to the same bound.
- **Test.** The script, and the tests of `udp/lookups.rs`.
- **Cost.** On 200 kB, a name that does not exist is looked up 4 times in its first 20 minutes, where it was 9. The budget counts 2,000 bytes for them, where it was 4,500, and about a quarter of itself over a day. See [the account](../judging-a-gateway.md).
