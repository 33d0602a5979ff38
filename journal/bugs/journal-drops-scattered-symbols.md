# Scattered symbols were never saved

Script: `clean_stop_loses_verified_symbols`.

- **Found by** a model that tested the device's store.
- **How it showed.** On a lossy beam, a clean stop turned 288 KB of progress into 255 KB, so a truck that restarted between
  contacts never finished.
- **Cause.** A journal stopped at 1.25 times its payload, and small scattered symbols take about 1.5 times with their proofs.
- **Fix.** A journal goes on past that room, and the plan counts what it really takes. If the payload then does not fit beside it,
  the journal is removed first, once.
- **Tried.** Writing the journal afresh in order was the first idea. By estimate, symbols from one leaf in 16 still take 1.4
  times, so it was not built.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`:
  `scattered_symbols_all_outlast_restarts_even_under_a_tight_cap`.
- **Cost.** Under a cap that is only just enough, a power cut while the payload is stored can lose it.
