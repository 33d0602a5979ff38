# Mirrors: delivery over HTTPS

Some networks block all UDP, and depots have proxies. The only way through them was `export`, `curl` and `import`, in which
an 11-byte patch cost 4.1 MB. The figures below come from `bench/mirrors.py` where they are called measured, and are
otherwise sums of header sizes. [benchmarks.md](../docs/benchmarks.md) has today's.

## What a payload's file holds

| Option | For | Against |
|---|---|---|
| The payload's bytes | No overhead, and no minting | A release signs only the whole hash and the tree over *repair* symbols. So no range could be checked, a 100 MB lie would show at its end, and a part could not be journaled, relayed or joined with a radio's symbols |
| The bytes, with a new tree over them | Ranges can be checked | A new field in every release, none for those already signed, and a second kind of partial payload in the node |
| Symbols, each with its whole proof | The simplest reader | 14 to 21 nodes of 12 bytes for a symbol of about 220 |
| Symbols, each proved up to what the earlier ones showed | One node a symbol on average, as in Bao's encoding | A reader needs the records before |
| **The same, with a whole proof now and then** | A reader can start anywhere | |

With a whole proof in every 16th record, 4,000,000 bytes took 4,498,700 (measured). I had guessed 2%, from symbols of 1,400 bytes,
but the default fleet's are a sixth of that. Every 64th takes it under 10%. A resume hardly ever goes back to a restart,
since the node's own tree gives the anchor: with each answer cut after 5,000 bytes, 200 kB arrive in under 300 kB.

Each block is a file of its own. That bounds the writer's memory, the server's cache, what a cache fetches for one
range, and the price of a server that ignores ranges, all at 1.5 MB. It also lets one thread write a revocation between two blocks
of a large checkpoint.

## Heartbeats and the head

A heartbeat changes each minute, and has 210 bytes with 8 classes, or 1.1 kB with 64.

| Option | Idle month, long polls | Static files at 60 s, 64 classes |
|---|---|---|
| In the head, and it wakes long polls | 39 MB | about 100 MB |
| In the head, and it does not wake them | 3.9 MB | about 100 MB |
| A file of its own, fetched every 15 minutes; polls end in 304 | 4.3 to 5.1 MB, by how the two periods fit | 30 MB |
| **A file of its own, which is also the answer to a poll that runs out** | 3.1 MB, measured | 30 MB |

The last also suits nginx, which strips `If-None-Match` from what it sends upstream and so needs a 200 in any case. Since the head is then
fetched only for news, it can hold the newest release, which saves a request of about 550 bytes and a round trip. To put the
newest symbols there too would save about 700 bytes more, of 1,950, and bill them to trucks that do not take the class. It was not built.

The head says which payloads are there. Without that, a gateway's mirror names a release before it has fetched it, and
a truck's 404 is never followed by news.

## Long polls behind a cache

The poll names its head in the address, since a cache joins requests by address. My first version stopped there, and its first
round was fine: 12 real trucks made one request at the origin. From the second round on they made 12. nginx's `proxy_cache_lock`
holds only for an address that it has never answered, and an expired one lets everyone through.
Now each round has a new address, made from the heartbeats that ended the last, and
an answer with news may be cached for a minute.

A change still cost the origin 6.7 kB with 100 trucks and 17.3 kB with 10,000. I put that down to the same cause, and was wrong: nginx's log showed
ten misses for each address. One request in about a thousand passes the lock, as if a count of uses wrapped below `proxy_cache_min_uses`. With
that set to 0, both fleets cost 6,727 bytes.

The link does not find out whether a server holds polls. Every poll asks, and those that bring nothing verified share one
allowance: one for each interval, after a burst of four. That one rule gives the fallback, the limit on a head that changes without end, and
room for a truck that joins a cache's poll just before it ends.

## The link and the node

A transport that played a wire's peer would have reused the requests whole. It would also have had to fake reports, adverts and
their timers. Instead the node turns the plan's `wanted` list into one range, by the same rules for budgets and shortcuts as a wire's, and
takes the symbols through the same check. The link checks them first, on its own thread, so junk costs the relay nothing.

hyper was chosen over reqwest and ureq because the link needs the socket: to bill TLS and a proxy's handshake, and to drop a long poll
whose address is gone. Status counted 3.1 MB for the month in which nftables did, and 28.3 for 25.9 on static files.

Redirects to another server or another file are not followed. That would let a mirror aim a truck's requests at its own local services.

## A wrong clock

To ignore a certificate's dates would accept a key that leaked years ago. To go by the truck's clock would deny a revocation to a truck
in 1970. The issuer's last signed time is a lower bound that nobody can forge, so a certificate passes if it holds by the clock, or at
any time from that bound on. An issuer's clock can be fast too, so [that bound alone refuses](bugs/fast-heartbeat-locks-clockless-truck-out-of-tls.md) only to send a secret.

## A full server

| Option | One host with 400 idle polls | A fleet behind one NAT or proxy |
|---|---|---|
| Refuse the newcomer | Keeps all others out for an hour | The last to come are never served |
| A fixed share for each address | Is held to its share | Cannot use the server's room |
| The oldest request always gives way | Loses its polls | If too large, it reconnects every 0.5 s, and downloads are cut |
| **The host that has most gives way, and among equals after 10 s** | Loses a poll at once to another host, and after 10 s to its own | Uses all the room. If too large, each truck is cut at most every 10 s |

## Small things that would have been bugs

- nginx makes an ETag from a file's length and its time in whole seconds. Two heads in one second mostly have the same length, and the
  second would never be fetched. The writer gives each head a later second than the last.
- Polls first waited for the link's `rate`, behind a transfer's debt. At 200 kbit/s a revocation took 4.7 s. They are now billed afterwards.
- A server that had just started gave one partial head after another, and each used up a truck's burst. Its first head now waits up to 2 s.
- One stray file, such as NFS leaves behind, made a running writer refuse its own mirror, and so stopped every revocation. Only a place without a mirror is refused now.
- An answer that overdrew a budget was charged to the upkeep bucket, and stopped all polls for five hours at 1 MB a day. Upkeep now pays at most three times what was sent.
- A retirement's payload came and went, so a head went from A to B and back, and a cache answered each with the other. A device that meets a former head now asks at a new address.
- The blocks of a release that did not fit the mirror's disk stayed, and kept out a revocation.
- A truck that lost its signal for 70 s, while a revocation was published, heard nothing until its poll ran out after 630 s, and its status looked well. The server had
  closed the idle connection before its next retransmission, and only the truck can find that out. A shorter `wait` would cost a whole poll and a heartbeat each time, and a TCP probe costs 104 bytes.
- To read on in a file from a server that ignores ranges took 197 kB of a budget of 100 kB. To stop at the budget's end fetched the same start of the file for ever. Such a file now waits until all of it is paid for.

## Times on a busy machine and on an idle one

The first times were of a development build at a load of about 150 on 32 cores, and two seemed to miss one second. The packaged program on the idle machine meets them all.

| From the start of `publish`, median | Busy | Idle |
|---|---|---|
| To active, for 500 bytes | 0.3 s | 0.12 s |
| To active, for the list | 1.2 s | 0.52 s, of which `publish` is 0.45 |
| Until 99% of 15,000 long polls are answered | 0.5 to 1.4 s in three runs | 0.25 s |
