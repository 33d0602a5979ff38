# Data whose disk dropped out and came back passed the cap

- **Scripts:** `remounted_data_passes_the_cap`
- **Found by:** A model that tested the fixes to the store.
- **How it showed:** After three drop-outs of 6 s, the files took 5,020,998 bytes under a cap of 5,000,000.
- **Cause:** Files that vanished were forgotten, and were neither counted nor evicted when they came back, until a restart.
- **Fix:** Mending counts every file that it lists, and gives the node those that have appeared in the cache. The node takes them as it
  does at a start.
- **What failed:** Nothing failed. Counting them alone would block updates, and removing them would cost an offline device its only payloads.
- **Test:** `files_that_come_back_with_their_disk_are_counted_and_used`. The script stays, for real mounts.
- **Cost:** What is written on the bare mount point meanwhile stays there, hidden and uncounted.
