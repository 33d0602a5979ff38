# One host's guests exhausted a small truck's memory

Script: `strangers_exhaust_a_small_trucks_memory`.

- **Found by** a model that tested gateways.
- **How it showed.** A host echoed a cookie from each of its ports, and a truck with `--memory-mb 32` aborted after 10,622.
- **Cause.** The bounds on links, rows and a gateway's threads ignored the memory limit. Challenges were shared out by port, so one host could also take them all.
- **Fix.** `link/capacity.rs` derives all three bounds from the limit. Beyond the first half of the challenges, a host gets a quarter.
- **Test.** The script, `strangers_exhaust_a_small_gateways_memory`, and the tests in `link/capacity.rs` and `link/door.rs`.
- **Cost.** A million trucks need a limit of 232 MB. The bounds are for each link. A crowd behind one address is let in a quarter more slowly.
