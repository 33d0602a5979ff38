# A restarted gateway with a budget forgot its trucks

Script: `restarted_gateway_with_a_budget_forgets_its_trucks`.

- **Found by** a model that tested gateways.
- **How it showed.** A truck with `nat=10m` lacked a revocation until its next poll.
- **Cause.** Only rows were saved, and a link with a budget or a low rate has none.
- **Fix.** Such a link keeps a register of its guests in the same file, and opens a link for each at the start.
- **Test.** The script.
- **Cost.** A greeting for each guest at a start, and a walk over the guests every second.
