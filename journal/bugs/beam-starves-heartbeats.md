# A beam of many classes starved its heartbeats

Script: `beam_of_many_classes_starves_heartbeats`.

- **Found by** a model that checked the promises against a record of real daemons.
- **How it showed.** With 51 classes at 20% loss, 4 of 8 listeners that had lost their floors still had no bundle after ten minutes. With 3f2bd40 it was 5.
- **Cause.** Heartbeats had a fixed 0.5% of the beam, which is 1,500 bytes in ten minutes at 4 kbit/s. One of 64 classes takes five frames, and a listener
  needs all of them, so a third of the copies arrive.
- **Fix.** The share is what brings 4.6 whole heartbeats in ten minutes on average, up to a tenth of the beam. By computation that is 2.5% for 40 classes in frames of
  340 bytes, and 6% for 64 in frames of 256. The other minimum shares are worked out for the rate that is left. All 8 listeners then had their bundles after 175 s.
- **Price.** `beam_of_many_classes_misses_ten_minutes` took 544 s in one run, where an earlier build took 484.
- **Not built.** Sending each heartbeat twice in a row gains nothing for each byte (computed). A code over its pieces would, but 3f2bd40 could not read it.
- **What was left.** 0.4% of listeners still got none. [A second fix](long-heartbeat-is-lost-by-chance.md) mended that.
