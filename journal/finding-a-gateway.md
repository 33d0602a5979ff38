# How a truck finds a gateway that works

## The problem

Tests with real NATs, name servers and balancers found six ways for a truck to stay cut off beside a gateway that worked. They had two causes.

| what showed | cause |
|---|---|
| Two addresses of one name both let the truck in, and 1 MB cost up to 2.2. | A name was one peer, with one flow for all its addresses. |
| A truck that was only ever challenged showed no problem. | Any frame counted as an answer. |
| A dead NAT entry, kept alive by the truck's own polls, cut it off for over 600 s. | Silence changed nothing but the pause between polls. |
| A name that was pointed elsewhere was found after up to 300 s, while lookups took 4.7 MB a day on a host with router advertisements. | The same: lookups went by the clock and by netlink, and not by need. |
| A gateway that had lost the issuer kept its trucks for good. | The same, for stale heartbeats. |

`bench/cellular.py` gives the time to the next revocation, in one run before and two after:

| | before | after |
|---|---|---|
| one of a name's two gateways dies | 49.5 s | 50 to 51 s |
| the name is pointed elsewhere | 250 s | 53 to 54 s |
| the gateway in use loses the issuer | over 660 s | 175 to 180 s |

The first was already bound by the poll's period. It now waits for 2 s of doubt, where the old link tried the next address after one timeout.
A dead NAT entry now costs under a minute, and 1 MB from a name with two gateways costs 1.13.

## What was chosen

A peer has one address, and `udp/answers.rs` holds one fact about it: since when an answer has been awaited. A challenge is no answer. Everything else
follows from that time: when to knock elsewhere, look up, stop ordinary frames, try a new port and tell the operator. The pause between probes is half
of it, so no counter needs resetting, and an outage is noticed to have ended within half its length.

The options below were weighed on paper, and have no commits.

| question | rejected | why | chosen |
|---|---|---|---|
| Which addresses are used? | All, as separate peers | Two gateways cost 27 MB a month. | One. The others get a 9-byte knock that needs no state, and whoever answers first takes over. |
| When to take a new port? | After so much silence | A gateway that has spent its budget answers no polls, but still sends a revocation to the old port. It may not afford a challenge for the new one. | A spare socket knocks, and replaces the port only once it is answered. |
| When to leave a stale gateway? | When the truck's heartbeat is old | An outage of the bucket stops all heartbeats, and a million trucks would go round the gateways for ever. | A trial of another, which wins only if it is fresher. The trial itself brings any revocation. |
| How is "fresher" judged? | Only by a signed heartbeat that is new to the truck | A truck that confirms every 15 minutes is older than both gateways. One with a radio may be newer than both. | By the replies' ages if the gateway in use admits to being stale, and otherwise by a signed heartbeat. A false age can only take a truck from a stale gateway. |
| What does `/ready` test? | The heartbeat's age | The same outage would take every gateway out of the balancer. | Whether a named peer answers. |

## Details

- **The old address is polled just before each knock.** Otherwise half of all tunnels would end in a move, since both are silent for the same reason.
- **A trial is judged with each frame.** A second later, the truck would have passed the new heartbeat to the stale gateway. That would then look fresh to its other trucks,
  and only one truck would leave every three minutes.
- **A gateway that has been left goes on sending,** and the truck used to challenge it as a stranger. The gateway would echo, and become the truck's guest for good.
  So guests' challenges are not echoed, and a link on port 0 never admits its own name's addresses.
- **A lookup waits 3 s longer than a knock.** At 10% loss each way, one keepalive in 28 is doubted, and a lookup for each would cost about 0.5 MB a month.
- **A challenge is echoed ever less often** until the truck is let in. Echo and challenge otherwise chase each other once a round trip.

## A wrong guess

Jitter first made each pause up to a quarter longer, so the first retry came after 1.25 s. `slow_delegates_revocation_is_not_urgent_on_a_beam` then failed in
most runs. A capture showed why: a delegate's heartbeat is pushed only when it is new, and the one that follows a start is signed after 1.1 s. Jitter now only
shortens a pause. The script rested on that race of about 100 ms, so a wire without a budget now also gives a new peer each delegate's last heartbeat.

## What is left

- A gateway that passed heartbeats on and withheld releases kept its trucks, until they [judged by delivery](judging-a-gateway.md).
- Behind a balancer's one address, a truck could not leave a gateway that answered, until it [asked from other ports](bugs/truck-stays-behind-a-balancer.md).
