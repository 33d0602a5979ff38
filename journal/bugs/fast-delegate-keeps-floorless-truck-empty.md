# A delegate with a fast clock kept its classes off each truck that had lost its floor

Script: `fast_delegate_keeps_floorless_truck_empty`.

- **Found by** a model that checked a record under load.
- **How it showed.** With the delegate 90 s fast, the issuer's class came back, and the delegate's was still `waiting` after ten minutes.
- **Cause.** The issuer's heartbeat may come up to a day early if it keeps pace with an earlier one. A delegate's had only a minute.
- **Fix.** Each delegate's heartbeats have the same test, from the same code.
- **Test.** `a_fast_delegate_vouches_with_a_second_heartbeat_that_keeps_pace`, which failed before. The script then held, and was not kept.
- **Cost.** A fast delegate's heartbeats can be replayed at their pace for as long as it is fast, as the issuer's can.
