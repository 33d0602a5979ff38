# When a gateway is ready

## The problem

A model that tried the product as an operator of autoscaled gateways got 200 from `/ready` 0.06 s after a start, [with no bundle held](bugs/empty-gateway-was-ready.md). The check asked only whether the issuer answered.

## The options

These were weighed on paper.

| Ready when | Why not |
|---|---|
| Every class is current, at each check | All gateways would leave the balancer together, just when a revocation comes. |
| It has all that the heartbeat lists | A bucket's outage stops heartbeats, a delegated class has no exact version there, and an old disk has an old heartbeat that it satisfies. |
| It lacks nothing that it knows of | An empty or old disk knows of nothing that it lacks, until its peer's first answer. |
| Any wire agrees with it | An empty truck agrees with an empty gateway. |
| A fixed time has passed | No time fits both a 4 kbit/s line and a data centre. |

## What is used

A gateway catches up once in each run, in two steps.

1. It knows the same releases as each named peer that answers. A wire shows that by its digest, and a mirror by its head.
2. Each class that it then lacks has been seen whole at some check. A class that it only relays counts too, since trucks want that one.

It gives up after a minute in which no awaited class has reached a new low of lacking bytes. "Any byte came" was the first idea, but a class whose checkpoint is lost and whose small steps keep coming would then hold the gateway out for good.
A low can fall only so often. The cost is that a gateway may be ready early if a release sets its download back by over a minute.

A second reader found two faults in the first version, each with a script.

- It looked at progress only after step 1. A peer that is busy sending gives no advert until it has finished, so a revocation that took 100 s ended the wait at 60 s. The first script had passed only because its fetch took 20 s. Progress now counts from the start.
- Mending that would have let a routine bundle of 3 MB, which trickles through a budget, keep a restarted gateway with every revocation out of service for hours. So only urgent bytes extend the wait, unless the gateway has no bundle at all.

The state is kept by the API, and moves only when somebody asks. A truck with an API so pays nothing, and no timer wakes it. A gateway that is first asked during a later download waits for that one.
