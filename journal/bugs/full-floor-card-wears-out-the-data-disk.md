# A full floor card wore out the data's disk

Script: `full_floor_card_wears_out_the_data_disk`.

- **Found by** a model that followed up the leads of earlier checks.
- **How it showed.** An idle daemon wrote 3.7 MB in 30 s.
- **Cause.** Each failed write of the floor wrote 64 kB to the data, to learn which disk was full.
- **Fix.** While the data's disk reports room, the gap between probes doubles. A successful write of the floor starts afresh.
- **Test.** The script, which now sees 64 kB.
- **Cost.** If the data meets a quota meanwhile, that is noticed late.
