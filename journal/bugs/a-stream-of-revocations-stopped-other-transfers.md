# A stream of revocations stopped other transfers

Tests: `stream_of_revocations_starves_others` and `a_stream_of_revocations_that_fills_the_uplink_leaves_bundles_a_sixteenth`.

**Symptom.** A gateway had 5,000 guests on 2 Mbit/s, and one small revocation a second. An urgent 200 kB of another class did not come in ten minutes. No release had this bug.

**Cause.** While an urgent push was due, only urgent transfers of under 128 kB could pass it. With a full uplink, one is always due.

**Fix.** Urgent transfers get half of the bytes beside such a push, and the others a sixteenth. [The whole job](../the-whole-job.md#a-share-beside-a-stream) has the options. The 200 kB then took 55 to 95 s.

**What is left.** Links keep only a sixteenth of the rate, and trucks of 0.2.0 need one for anything long. In that scene such a truck did not get the 200 kB in 300 s, and fell 146 revocations behind.
The stream alone needed a computed 86% of the uplink, and thousands of the script's guests had taken links too. A larger fixed share would slow every push whenever one guest held a link.
