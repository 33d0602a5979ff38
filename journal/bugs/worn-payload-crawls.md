# A large payload crawled while a liar wore out the others

No script.

- **Found by** the drawn visits of `tests/core/airtime`.
- **How it showed.** 700 KB took over ten minutes at 250 kbit/s, from a holder of six payloads.
- **Cause.** A liar wore that payload out first. It then had a 35th of the floor, for as long as each larger one was fresh.
- **Fix.** Once a payload that takes longer than a patience has been asked for for two minutes, it has four times its part beside the first.
  Ten such visits now take at most 500 s.
- **Test.** `a_worn_payload_crosses_a_slow_radio_...` in `driftcast-core/tests/core/airtime/mod.rs`.
- **What failed.** The test first passed without the fix. It needs the worn urgent payloads too.
- **Cost.** Beside each such payload, a fresh ordinary one has 16 parts to its 4, and not to its 1.
- **Left.** Askers have no identity, so a liar that names enough large payloads can still thin each one's share past ten minutes.
  With 19 others of 700 KB at 250 kbit/s, one took 917 s. `a_liar_that_asks_for_many_large_bundles_...` in `driftcast-core/tests/core/liars.rs`
  shows it, and is expected to fail. No fix keeps the ceiling: the holder hears the same requests whichever of the 20 the honest asker lacks, so it must send all
  14 MB, and its ceiling lets it send 12 in ten minutes.
