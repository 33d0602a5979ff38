# A hidden release waited for the next confirmation

Script: `hidden_release_waits_for_the_next_confirmation`.

- **Found by** the model that made trucks judge their gateways.
- **How it showed.** A gateway dropped all word of a revocation, and a truck with `confirm=15m` lacked it after ten minutes.
- **Cause.** Only a heartbeat shows that a release is hidden, and the truck asked for none.
- **Fix.** If the name has another address, the truck asks once its heartbeat is 380 s old (`udp/spot_checks.rs`). A gateway that then gives none is left 180 s later. The checks get a tenth of a budget.
- **Test.** The script, and `checks_keep_their_pace_within_an_eighth_of_a_budget`.
- **Cost.** About 1 MB a month, computed from 3,900 more heartbeats of 250 bytes. `bench/cellular.py` was not run again, and should now miss its targets of 5 and 1.5 MB.
- **Left.** A budget under about 700 kB, or a long heartbeat, slows the checks after some hours. A name server that gives one address at a time causes none.

| Option | Bytes a check | Why not |
|---|---|---|
| Try every other address | 700 for each | It costs more, and loads every gateway. |
| Ask sooner on every link | 250 | A truck with one address could do nothing with the answer. |
| Ask sooner if there is another address | 250 | Chosen. |
