# A million real nodes behind four gateways

## The question, written before the run

Do four gateways and two issuers serve a million real nodes, when a gateway's machine is lost at the peak and the network splits?

One machine cannot answer it. Its [benchmark](measuring-a-million.md) has 99% light trucks, which verify nothing and retry less than real
ones. A million real nodes need 90 GB and, computed from 5,000 of them, over 1,000 s of processor time for each release. Loopback also has
no queue, no round trip, and no machine that can vanish.

The smallest set that answers it has 24 machines of eight cores for the nodes, so that their own work adds about 6 s to a release. The gateways get eight cores
each, of which four are for the tunnelled network. A first stage with two of the 24 measures how many packets that network carries.

My guess is that the tunnels carry some 40,000 packets a second for each machine, so that a push to 500,000 rows takes 15 s and not 2.
