# `/ready` outlasted a silent issuer

Script: `ready_outlasts_a_silent_issuer`.

- **Found by** a model that tested gateways.
- **How it showed.** A gateway's link to the issuer had `nat=10m`. 101 s after the issuer died, `/ready` was still 200.
- **Cause.** Silence counted only from an unanswered poll, and polls were 400 s apart.
- **Fix.** `/ready` needs an answer from the last 65 s. It has a peer polled that has been quiet for 50 s, and waits up to 2 s if it needs that answer.
  Polling faster on every daemon with an API would have billed trucks that serve bundles locally.
- **Test.** The script, and `a_gateway_that_rarely_polls_is_ready_at_the_first_check`.
- **Cost.** A poll and its reply every 50 s, only while something asks for `/ready`.
