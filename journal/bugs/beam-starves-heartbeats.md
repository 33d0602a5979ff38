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
- **Still open.** The script failed in one of seven later runs. Of 14 rounds, a third arrive whole, so 0.4% of listeners get none, and 3% of runs with eight.
  Its random numbers are seeded, but the frames' order follows real time. A mean of 6.9 would make that 0.2% of runs, and take half as much again of the beam,
  from releases that have little to spare. That has not been tried.
