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

## What stays open

- A wire with an earlier release at either end has no word.
- A new wire has none until the truck's first frame after the first reply, which is at most 4 s later if nothing is lost. Forged challenges during an outage of over 2 s make a wire new again.
- A blind guess passes once in 2^28 tries, or 2^24 for a keepalive. The forger does not learn which one passed.
- A forger can fill a truck's bill with his own bytes, and the budget counts those that look like the peer's statements or symbols.
- The word outlasts a change of the truck's port or address, so a listener at the gateway can tell that both are one truck.
