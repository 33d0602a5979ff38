# Each new NAT port costs a report

Script: `each_new_nat_port_costs_a_report`.

- **Found by** a model that tested the fixes to gateways.
- **How it shows.** Behind a NAT that forgets the session between polls, each poll costs 495 to 580 bytes. It used to cost 265. A small budget makes polls that rare.
- **Cause.** A trace shows [the call to each new port](new-nat-port-loses-a-trucks-mtu.md), its report and the answer to that, which are 230 bytes.
- **What failed.** Leaving out the call at a metered guest's first keepalive saved nothing. The next keepalive, 4 s later, can draw the call too.
- **Fix.** A truck that has the default `mtu` and `rate`, and does not hold back, says so by the first byte of its sealed echo. Its gateway does not call it.
- **Options that lost.** Never calling a metered guest would lose its `mtu` again. A report without the answer would still cost 417 bytes a poll.
- **Test.** The script. `new_nat_port_loses_a_trucks_mtu` covers the other trucks.
- **Cost.** A new kind of datagram, `F8`. Released programs take no sealed echo of either kind. A truck with other limits still pays for the call.
