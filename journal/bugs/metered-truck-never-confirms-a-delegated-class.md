# A metered truck never confirmed a delegated class

Script: `metered_truck_never_confirms_a_delegated_class`.

- **Found by** a model that tested links.
- **How it showed.** With `confirm`, a delegated class failed `--max-age` on a truck, and passed on its gateway.
- **Cause.** A keepalive that asked for a heartbeat was given only the issuer's.
- **Fix.** The answer has the delegates' heartbeats too, from a gateway's row and from a full link.
- **Test.** The script, which covers the row.
- **Cost.** Each confirmation costs one more heartbeat for each delegate whose daemon runs, even if the truck takes none of its classes.
  A keepalive does not say which classes its sender takes.
