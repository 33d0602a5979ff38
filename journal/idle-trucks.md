# The frames of an idle truck

## The problem

An idle truck cost 20 MB a month with 8 classes, where a small data plan has 1 to 10. A gateway also kept a whole link for each, and visited them all
for each heartbeat. Both have one cause: two layers each kept the wire alive. The UDP link polled every 50 s, the relay reported
every one or two minutes in both directions, and each minute's heartbeat went to everybody.

The floor is the NAT. A poll and its answer are 74 bytes over IPv4, so one every 50 s is 3.84 MB a month. A target of 5 MB leaves 400 bytes
for each of 2,880 confirmations, and each byte added to the poll or its answer costs 52 kB.

The same frames must let a later gateway keep an idle truck as a row in a table, and answer it from a template.

## Options

Only the last was built. The others' figures are computed from frame sizes, with 8 classes.

| option | a confirmation | a month | why not |
|---|---|---|---|
| The relay's own report asks every 15 minutes, and its answer has the heartbeat | 350 B | 5.0 MB | No margin, and a gateway would need a relay's link, or a parser of reports, for 1,100 trucks a second in a million. It would serve other wires too. |
| Close the relay's link while both ends agree | 230 B | 4.6 MB | Each release would start with two greetings, which adds a round trip to a revocation. |
| Give the link no turns while both ends agree | 230 B | 4.6 MB | Each minute's heartbeat would pile up in its queue, and go out with the next release. |
| The poll states the truck's terms, its reply has the heartbeat, and the relay is told to be quiet | 230 B | 4.6 MB | Chosen. |

`bench/cellular.py` measured these over 30 minutes, in one run each:

| | a month |
|---|---|
| before | 19.95 MB |
| no options: only the lookups every 5 minutes are gone | 17.47 MB |
| `confirm=15m` | 4.78 MB, or 6.83 at 10% loss each way |
| with `nat=10m` too, and a poll at least every 500 s | 1.10 MB |

That longest pause is now 400 s, which adds a computed 0.22 MB. A gateway that has lost the issuer is left 160 s, one pause and 20 s later, and 500 s broke the ten
minutes. A gateway that told its quiet guests when it turned stale would allow the longer pause again.

## The frames

[links.md](../docs/links.md#udp) has the bytes of the first two, which are built.

| frame | bytes | what a row needs to answer it |
|---|---|---|
| keepalive: `F2 id[4] pause[1] digest[3] counter[8]?` | 9, or 17 | |
| reply: `F4 id[4] received[4] age[1] frame?` | 10, and the heartbeat | The id is copied, `received` is 0, and the rest is the same for every truck. |
| push: `F5 token[8] frame` | 9 and the frame | The frame, with a release and its symbols, is built once. |
| acknowledgement: `F6 token[8]` | 9 | The token is checked by computing it again. |

- **The terms fill the poll's padding.** An earlier gateway ignores those four bytes and answers with a report, by which the truck knows
  what it is. An earlier truck sends zeros, and is never sent a reply. So there is no version and no negotiation, and the poll costs no more.
- **`pause` sets the lease.** A row expires 250 s after it, and the gateway needs no option for its trucks' NATs.
- **`digest` repairs a missed push.** If it differs from the gateway's, the gateway's relay reports again. For a row, that is the moment to make a
  full link. One difference in 16 million goes unseen until the next release.
- **`age` is in every reply,** for 52 kB a month, so that a truck which confirms every 15 minutes still leaves a cut-off gateway within five.
  It is the time since a heartbeat arrived, and needs no clock. The counter's low bits would have needed two polls to show a standstill.
- **`counter` is sent only to ask,** so a gateway with nothing newer sends nothing. Probes never ask, and stay at 9 bytes.
- **A reply is longer than its keepalive,** so only an address that has echoed a cookie gets one.
- **The token is a cookie:** the start of the cookie key's MAC over the address and the push's number. So a row stores none, a forger who cannot hear the
  truck cannot stop the repeats, and a replay is of no use for the next push. A truck acknowledges only if the frame leaves it wanting nothing. Otherwise
  its relay reports as it does today, and that makes a full link.

The push and its acknowledgement came later, a little longer: see [gateway-rows.md](gateway-rows.md). Three things were left for that:

- After news, a truck's relay reports until its report has been echoed. An acknowledgement must count as that echo, or each push costs two more frames.
- A truck without `confirm` still sends idle reports, and is sent each heartbeat. A row can put that heartbeat in the next reply unasked, since a truck takes any
  frame in a reply. The reports need a template, or to be made quiet too.
- A count of 0 in `received` reads as a restart of the peer, which a flow already survives.

## Details that a second look decided

- **Heartbeats must also cross the other way.** An issuer may name its gateway over a metered link, and then the end with `confirm` is the source.
  So it sends heartbeats while the reply's `age` is above its own `confirm`.
- **The idle reports were also the last repair** for a lost offer of an older revocation, or of a delegate's heartbeat. A truck that lacks either is not quiet.
- **A new root takes all confirmations away,** and the releases that it signs again keep their old dates. `--max-age` would have failed for 15 minutes after each
  rotation, so a truck then asks at once.
- **`confirm` is the default only with a budget of up to 5 MB.** A roadside unit passes its heartbeats on. With 15 minutes, a truck without its floor would wait that long
  beside it, and a gateway's trucks would take it for stale. So at first it was never the default. But idling then took 590 kB a day, where a budget of 1 MB refills by 700.
- **A real NAT caught what the arithmetic missed.** Linux keeps a UDP entry for 30 s until it has carried traffic for 2 s, and only then for its longer time. The old chatter always
  did that by accident. A truck with `nat=10m` made a new entry with each poll, and missed its revocation. A second keepalive now follows each new contact, silence or sleep
  after 4 s. The benchmark had hidden this at 50 s polls, by publishing just after one, so it now publishes after the longest silence. A NAT that restarts and gives
  the truck the same port again goes unseen, and revocations then wait for the next poll.
- **Keepalives have only 4% of jitter,** all of it early, since 10% would cost 0.2 MB a month.
