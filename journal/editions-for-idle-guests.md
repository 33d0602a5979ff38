# Editions for a gateway's idle guests

## The problem

A keyless relay [subscribes](beam-table-revisions.md#editions-over-wires) to its fountain's editions, and only a link in the node passed them on. The core's tests
passed, but a real gateway closes an idle guest's link and keeps a [row](gateway-rows.md). So a relay behind one got only the first edition.

An edition follows its revocation by 8 s, and a routine release by up to four minutes. By then the relay has nothing more to say, so the gateway must remember it.
Anybody may subscribe, and 6 bytes draw about 3 KB.

## Options

| Option | Verdict |
|---|---|
| A subscriber keeps a link | It was built ("Keep a gateway's link for a guest that subscribes to editions") and removed ("Give a guest no link for a subscription"). Junk that parsed as a subscription got a link, which `junk_from_a_guest_gets_no_link` showed. A stricter parser would pass that test, but 16,384 real subscriptions would still fill the pool that revocations need |
| The desk answers each subscription, and the relay asks until it has the edition | The gateway keeps nothing. But the relay cannot tell when an edition is due, or whether one will come, so it would poll. A flood would win nearly all of any ration for the answers |
| The edition goes with the next reply to a keepalive, as a heartbeat does | The same race for the ration, and a wait of up to 50 s without any flood |
| The edition is a push | Pushes take half of the link's rate, and have only 16 slots, which revocations share |
| A list of subscribers beside the rows | It needs a bound, and whoever fills it keeps the others out |
| **A subscription marks its row, and a round goes through the table** | Chosen. The mark fits in two bytes that a row had spare |

The four in the middle were weighed on paper. A round serves each marked row once, so asking more often gains a guest nothing. Its rate is bounded, and it waits while an
urgent push is due. A row is marked even while it has a link, since that may close before the edition comes.

## Measured

`wired_relay_has_no_fountain` runs an issuer, a gateway and a relay, and gives a listener only the fountain's frames. The listener now has a revocation after 19 s, where it lacked it after ten minutes.

These are single runs over loopback on a busy machine. The gateway has `rate=1Gbit`, a relay, a truck, and 100,000 other guests.

| The others | Their links | The gateway's memory | Its processor time in 10 s | Three revocations to the truck | Their editions at the relay |
|---|---|---|---|---|---|
| only poll | 0 | 28 MB | 0.01 s | 0.2 s each | after 9 to 10 s |
| all subscribe | 0 | 28 MB | 0.56 s | 0.3 s each | none in those 36 s |

The truck was looked at every 0.1 s, and its place in the push differs between runs, so these runs cannot tell the two times apart.

## What is left

A relay waits for its turn behind hostile subscribers: a computed four minutes for each 100,000, and longer on a link of under 200 Mbit/s. Its beam meanwhile sends
the newer releases in plain lanes. Guests have no keys, so nothing tells a relay from them.
