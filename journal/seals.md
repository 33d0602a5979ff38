# Seals on UDP wires

A cookie showed once that a guest heard its address. After that, and always for a named peer, the address alone was trusted. A forger could ask for megabytes in a
truck's name, state its terms, or answer for its gateway. The two ends now share a random word. [The specification](../docs/transports.md#seals) has the rules.

## Options

| Option | Outcome |
|---|---|
| A MAC on each datagram | Whoever hears the wire would hear the key, and can drop frames anyway. A plain word stops the same attacker, and costs no hashing. |
| The word after every datagram | Symbols and statements may fill a link's `mtu`, when that is the issuer's. They are verified anyway, so they go bare. Only reports leave 4 bytes free. |
| The word after each keepalive | It was built first. At 4 bytes every 49 s, it would take an idle month from 4.8 MB to just over the target of 5. The word is in the id instead. |
| The word comes with the challenge | A challenge can be forged, and ends that name each other exchange none. It comes with a reply, whose id shows that its sender hears. |
| An offer in every reply | An earlier truck would pay 6 bytes for each keepalive. With four marked bits in the id, it pays for one in 16. |
| A reply keeps its keepalive's id | A truck could not tell that a balancer had moved it back to an earlier gateway which still knew it, and would drop its reports for good. A sealed reply inverts the id. |
| A truck reports only the symbols that it asked for | It was not built. The sender takes the rest for loss, which it is made to bear, and its window opens with any report. |

## Costs

These are worked out from the formats.

| Who | Cost |
|---|---|
| An idle truck | Nothing for keepalives, replies and heartbeats. 6 bytes for each new wire, and 4 for each later echo |
| A truck that fetches | 4 bytes for each report, poll, poll report, acknowledgement and frame of a push |
| An idle c853730 truck | 20 kB a month |
| A truck that restarts on the same port | One more round trip |
| A gateway with a million trucks | Up to 8 MB of memory, and 5 MB in its file of rows |

An earlier gateway cannot read the new rows, so after a rollback each truck is reached at its next keepalive.

## No wire without a word

A fleet now mixes only with 0.2.0, so nothing has to trust an address. Until then a wire took unsealed requests before its word was agreed, and a truck gave its word up if only
challenges came for 2 s, in case its gateway had been replaced by one without seals. A forger could use both against two current ends. In `forger_asks_before_a_wire_is_sealed`
he drew 8 to 11 frames of symbols from 0.2.0 with one request after the first echo. After forged challenges in an outage, four trucks had been sent 25 to 824. He now draws none.

| Option | Outcome |
|---|---|
| Delete only the giving up of the word | It leaves each new wire's first round trip, and a peer that never seals stays in that state for good. |
| Take unsealed requests for a few seconds after the echo | It needs a timer that suits round trips of 10 ms and of 90 s, and the forger can repeat his request all day. |
| Take no unsealed request, and keep the offer | Every new wire would lose its greeting, and so a round trip. |
| **The same, and the truck picks the word and sends it with its first echo** | 0.2.0 already takes such an echo from a truck with a new port, so it needs no new frame. A new wire is sealed from its first frame, and loses no time. |

The offer stays for trucks of 0.2.0, and for ends that name each other. A new wire of 0.2.0 loses its greeting. A gateway with rows calls it with the first reply, which costs
one round trip. On other links it waits for its own retry, or its second keepalive after 4 s.

An end that has taken a word, and then gets a keepalive without it, counts its own word as only offered again. Otherwise two ends that name each other, and have taken
different words, would swap them whenever their keepalives crossed. We found that by reading. It mattered less while such ends still took each other's unsealed frames.

A truck that is about to greet sends the usual echo whatever its limits are. A gateway calls any other sealed guest to learn its limits, which the greeting states anyway.

The change also ended [a stall of wires with a long round trip](bugs/long-round-trip-stalls-a-new-wire.md), which we had not expected.

### Peers that are too old

An old truck cannot be told from one of 0.2.0 by its echo. Its polls show it, since 15 in 16 of their ids lack the mark. Such a poll gets no answer, so that the truck looks for
another gateway. The row stays, so that it is counted once, and so does the offer, so that a forged poll cannot shut a truck of 0.2.0 out. A gauge would need a walk over all rows, so the count only rises.

We ran real trucks of c853730 and 3f2bd40 for two minutes, one of each on a link with rows and on one without. Each link sent them under 200 bytes in all, and counted three
peers, presumably because one truck took a new port. A new truck at a gateway of either release said that it gets only challenges.

The third form of each push, for guests of 3f2bd40, went too. A guest that has stated no terms is now taken to be metered. Rows that c853730 saved open without a word, and are served from their next keepalive.

The benchmark's light trucks and the tests' crowds now seal. So does the junk of hostile trucks, since unsealed junk is cheaper to drop and would have flattered the gateway.
We ran it only with 20,000 trucks, on an overloaded machine, so its published figures are from before. No truck had wrong bytes. In one of four runs the restart took 46 s and
not 2 or 3, as if the rows had been lost. We did not find the cause.

These scripts tested only what was deleted, or ran an older program:

| Script | Now |
|---|---|
| `sealed_truck_waits_at_an_earlier_gateway` | Deleted. It tested the giving up of the word |
| `wire_to_an_earlier_truck_trusts_source_addresses`, `earlier_gateway_sends_other_classes_past_a_budget`, `earlier_writer_takes_turns_at_a_shortcut` | They run 0.2.0, and hold. The programs that had those faults are no longer supported |
| The others about wires, radios and beams that ran c853730 or 3f2bd40 | They run 0.2.0 |

## What stays open

- A blind guess passes once in 2^28 tries, or 2^24 for a keepalive. The forger does not learn which one passed.
- A forger can fill a truck's bill with his own bytes, and the budget counts those that look like the peer's statements or symbols.
- A forged poll in a wire's first round trip can add one to the count of peers that are too old.
- The word outlasts a change of the truck's port or address, so a listener at the gateway can tell that both are one truck.
