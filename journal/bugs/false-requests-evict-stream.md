# False requests evicted an honest stream

Script: `false_requests_evict_honest_stream`.

- **Found by** a model that tested radios.
- **How it showed.** With 5% of the air, requests for 20 payloads in turn kept 50 KB out for 600 s at 3 Mbit/s.
- **Cause.** The table of 16 streams evicted one before it had sent anything.
- **Fix.** Only a stream that owes nothing is evicted.
- **Test.** `false_requests_for_many_payloads_...` in `driftcast-core/tests/core/radios/queues.rs`, with 20 and 126 payloads.
- **Cost.** A shared link can have a stream for every payload held. Minted subtrees keep their bound.
