# Data whose disk drops out and comes back can pass the cap

- **Scripts:** `remounted_data_passes_the_cap`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** After three drop-outs of 6 s, the files took 5,020,998 bytes under a cap of 5,000,000.
- **Cause:** Files that vanish are forgotten, and are neither counted nor evicted when they come back, until a restart.
- **Fix:** Open.
- **What failed:** Nothing was built. Counting them alone would block updates, and removing them would cost an offline device its only payloads.
  The node has to take them back.
