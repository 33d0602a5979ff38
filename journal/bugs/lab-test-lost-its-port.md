# A test of the lab lost its port now and then

Test: `hosts_that_are_killed_paused_or_replaced_rejoin_and_appear_as_faults`.

- **Found by** CI.
- **How it showed.** A host could not listen, as its address was in use, and the test timed out.
- **Cause.** The test let the system choose ports, and closed them before the hosts started. What took the port was not seen.
- **Fix.** The hosts get ports below those that the system hands out, and the test never opens them itself.
- **Cost.** None.
