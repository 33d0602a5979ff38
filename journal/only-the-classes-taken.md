# A truck is sent only the classes that it takes

## The problem

A truck with `--class cards` and no budget fetched every bundle of the fleet, so that it could relay them, even if its only link led to the gateway. With a budget it still paid for each release's statement, each small revocation
and each delegate's heartbeat. With 40 bundles a day, nearly all that a gateway sends can be of that kind.

## The design

- A device none of whose links passes classes on plans only for its own. A battery's sensor did so already, so the wires needed no change.
- It tells its gateway two bytes for each class that it takes. The gateway keeps one byte in the row, which names a cohort of guests with the same picks.
- The gateway pushes it nothing for other classes, and leaves out their delegates' heartbeats. Their newest statements ride with its next own push.

Measured with the fault scripts: beside 300 kB of another class and a revocation in a third, a truck's own revocation cost it 945 bytes in all. A confirmation beside six delegates costs 277 bytes.

## Options

Those that lost were weighed on paper.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| Do other classes' statements go at all? | Never | The truck's digest would then differ from the gateway's for ever. Keepalives, the counts of versions and every wire's test of agreement rest on it, and a new NAT port would cost a report with the inventory. | The newest of each, about 300 bytes, with the truck's own next release. |
| Which devices do it unasked? | Every device with a `class` setting | A roadside unit, or a hub that dials its sites, would silently stop relaying revocations. The manual of 0.2.0 promised that they do. | One whose only link dials one peer, and that has no mirror. Others say `relay=none`. |
| When are the picks told? | With every handshake | Some carriers change the port at each keepalive, and an idle truck's bill would rise by 40 bytes each time. | With the first, and again once something of another class has come. |
| | Saved with the rows | It needs a new record, and saves one push after a restart. | |
| How does a truck take a class back? | Another frame of picks | If that is lost, the class's revocations are kept back without a sign. | A new handshake. The gateway serves nothing until it has taken the echo, which ends the old picks. |

## What is left

- A truck that has a radio too relays, so it pays for other classes on cellular as before. Its budget limits that.
- A gateway without rows, whose link has a budget or is under 1 Mbit/s, ignores picks. The truck still fetches no bundle of another class.
- A truck that is told of nothing for 512 states is pushed the other statements once, so that its digest stays among those that the gateway remembers.
