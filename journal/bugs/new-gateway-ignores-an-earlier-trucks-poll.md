# A new gateway ignored an earlier truck's poll

Script: `new_gateway_ignores_an_earlier_trucks_poll` and `damaged_rows_keep_an_earlier_truck_waiting`.

- **Found by** a model that tested gateways.
- **How it showed.** A truck of 3f2bd40 was let in, and still lacked a revocation 10 s later.
- **Cause.** Its poll has no digest, and a new row is owed no push.
- **Fix.** The [call to a guest that has never reported](new-nat-port-loses-a-trucks-mtu.md).
- **Test.** Both scripts.
- **Cost.** None beyond that call.
