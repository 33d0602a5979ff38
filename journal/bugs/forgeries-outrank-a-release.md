# A small stock of stamped forgeries kept a release from being checked

No script.

- **Found by** a model that read the ration of checks.
- **How it showed.** Under 13,000 forgeries a second from a stock of 2,000, a release that came every 2 s was not checked in 280 s.
- **Cause.** The head that has come most often is checked first. A forgery kept its count when it was checked, so it was ahead again as soon
  as it had left the 1,024 that are known to be bad. And a large stock made the device forget the release's count between its repeats.
- **Fix.** A failed check clears the count. Counts last for at least 57,344 other heads, and not 7,168.
- **Test.** `no_stock_of_stamped_forgeries_outranks_...` in `driftcast-core/tests/core/floods.rs`.
- **Cost.** The counts take up to 1.5 MB during such a flood, and took 0.2.
- **What no design can do.** Ten minutes pay for 150,000 checks. If a release comes `n` times in them, a forger that sends far more than
  150,000 different heads `n` times each cannot be told from it. That takes over `250 n` heads a second.
- **Related.** A forger that [times its bursts](timed-forgeries-keep-a-release-unchecked.md) needed far fewer.
