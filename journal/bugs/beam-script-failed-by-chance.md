# A beam's script failed one run in ten

Script: `revocation_waits_for_a_round_of_routine_classes`.

- **Found by** a model that ran it many times beside its fixes to gateways.
- **How it showed.** The one truck with 30% loss took 61 to 76 s, against a limit of 60. That was 4 of 30 runs on c853730, and 3 of 30 on the new code. The median was about 35 s on both.
- **Cause.** The script was wrong. It drew one sample of random loss, and held it to a bound that no beam can keep for every sample. The promise is ten minutes, at 20% loss.
- **Fix.** It has 34 trucks in place of 5, and the limit is still 60 s. The truck without loss must keep it, as must 7 of 8 at 10%, 8 of 10 at 20% and 10 of 15 at 30%.
  All must keep two minutes at up to 20%, and ten at 30%.
  The bug that it guards against gave about 150 s at every rate.
- **What failed.** The first replacement asked three in five at every rate. A second reader found that too loose at 10% and 20%, where no truck had been late, and gave these numbers.
- **Options that lost.** A fixed seed does not help, since the beam's own order is random too. Repeating statements more often would shorten the tail, at the cost of every beam's symbols, for no promise.
- **Later.** [Fifteen more runs](../checks-that-asked-less.md#one-sample-of-a-lossy-beam) allowed 11 of 15 at 30%, and 150 s for all. The figures below are for 10 of 15.
- **Cost.** A beam that brings only half of the lossiest trucks in time passed the old script in 50% of runs, and passes the new one in 15%. One that brings four in five passed 80%, and now passes 94%.
