# A budget slowed leaving a stale gateway

Script: `budget_slows_leaving_a_stale_gateway`.

- **Found by** a model that tested gateways.
- **How it showed.** With `budget=1MB`, a truck whose gateway had two addresses and no issuer got a revocation after 809 s.
- **Cause.** The budget asked for 605 s after each trial, and the first went to the same gateway's other address.
- **Fix.** One round tries every address, and a budget paces only the rounds, once they have used their part.
- **Test.** The script, and the tests of `udp/search.rs`.
- **Cost.** See [the account](../judging-a-gateway.md).
