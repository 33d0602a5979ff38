# A gateway did not reach all of 10,000 trucks in two minutes (not reproduced)

It has no script.

- **Found by** the `gateway` benchmark, once, on a contended host.
- **Tried.** The benchmark's first three changes, with the trucks on six shared cores of a host at a load of about 700. Every truck got
  each, in 24 to 48 s, while the gateway used at most 14% of a core. So the trucks, which share one process, were probably what was slow.
  The run was stopped before the changes under bulk, of which the last is the one that had failed.
