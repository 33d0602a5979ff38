# The whole job at full size

## The question, written before the run

[The whole job](the-whole-job.md) ran with half of the fleet, and 99.8% of its trucks were light. A million real nodes need over 100 GB, and over a thousand seconds of processor time for each revocation.
So one machine leaves this open:

**Do a million real nodes list an id as soon as the light trucks did, over real round trips and loss, also in a burst, beside a bundle, and when a gateway and an issuer machine are lost?**
That includes what no run has had: 750,000 trucks that know the gateways by one name, and try its other addresses when theirs is silent or slow.

The borrowed machines' network is tunnelled, and [carried 125,000 datagrams a second](a-million-real-nodes.md) for each. So it cannot say whether a gateway fills 10 Gbit/s, or whether 8 MB reach all in an hour.
The bulk is cut to fit, and those two questions stay open.

In a rehearsal with 4,000 nodes, each took 1.4 ms for a revocation, and 55 µs a second while idle. So the nodes need about 500 cores if their own work is to add under 3 s, and fewer could not show the target of 5.
A first stage with four of their 68 machines checks the set-up, and measures what the tunnels carry.

## The second question, written before the second run

In the first run a bundle stopped all pushes, and the losses fell into that time. One machine did not bring the stall about with 8,000 nodes, since it needs a request every few milliseconds.

**Does the fix end that stall with a million nodes, and what do the losses cost by themselves?** The nodes get five cores on each machine in place of eight, since the gateways' network and not their work set the times.
