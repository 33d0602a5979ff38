# Each new NAT port costs a report

Script: `each_new_nat_port_costs_a_report`.

- **Found by** a model that tested the fixes to gateways.
- **How it shows.** Behind a NAT that forgets the session between polls, each poll costs 495 to 580 bytes. It used to cost 265. A small budget makes polls that rare.
- **Cause.** Not confirmed. The first suspect was [the call to each new port](new-nat-port-loses-a-trucks-mtu.md).
- **What failed.** Leaving out the call at a metered guest's first keepalive saved nothing. In one trace of that build, the truck sent a report with its echo, before any call.
