# A beam's script failed one run in ten

Script: `revocation_waits_for_a_round_of_routine_classes`.

- **Found by** a model that ran it many times beside its fixes to gateways.
- **How it showed.** The one truck with 30% loss took 61 to 76 s, against a limit of 60. That was 4 of 30 runs on c853730, and 3 of 30 on the new code. The median was about 35 s on both.
- **Cause.** The script was wrong. It drew one sample of random loss, and held it to a bound that no beam can keep for every sample. The promise is ten minutes, at 20% loss.
- **Fix.** It has 24 trucks in place of 5, 15 of them at 30% loss. The limit is still 60 s. Three in five at each rate must keep it, as must the truck without loss, and all must keep the ten minutes.
  The bug that it guards against gave about 150 s at every rate.
- **Options that lost.** A fixed seed does not help, since the beam's own order is random too. Repeating statements more often would shorten the tail, at the cost of every beam's symbols, for no promise.
- **Cost.** A beam that brings only half of the lossiest trucks in time passed the old script in 50% of runs, and passes the new one in 30%. One that brings four in five passed 80%, and now passes 98%.
