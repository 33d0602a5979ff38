# Short queues on multicast and KISS, and modems that speak neither

## Multicast

With the default rate on a radio that drains at 1 Mbit/s, a revocation waited behind the socket's queue. The kernel counts
a frame against its socket until the driver frees it, so the least send buffer makes the socket writable only when the
last frame has left. That needs no estimate and no timer. An urgent 3 kB behind a bulk transfer now takes 0.06 s, with one
frame in the queue.

IPv4 multicast between trucks with no address, the same address or different subnets is dropped by the kernel. Options:

| option | why not |
|---|---|
| Packet sockets, or transparent sources | They need capabilities that the unit drops. |
| Carry an IPv4 group over a twin IPv6 group | A firewall or a neighbour without IPv6 would make it silently dead in a new way. |
| The guide uses link-local IPv6, and an IPv4 link reports that it has no address or hears nobody (chosen) | |

## KISS

Dire Wolf at 1200 baud behind a 9600 baud line: frames waited 35 s after 45 s, and rising.

1. **Ask `TXBUF:` after every frame, and wait for 0.** Dire Wolf 1.6 always answered 0. It counts only frames that parse as
   AX.25. I had assumed that the count covered whatever it would send. A modem that answers now gets an AX.25 header.
   Asking after every frame also doubles the messages on the line.
2. **Pace by an estimate, and ask rarely (chosen).** Waits are 2 to 4 s, airtime included, with 4 to 7 queries in 45 s.
3. **A wait for the channel looked like a slow radio.** The estimate fell, the modem ran dry, each frame then paid for its
   own key-up, and the estimate fell again. Now only two late readings in a row lower it, and an empty queue raises it by half.
4. **A modem that always has a frame waiting never stops sending.** The receiver's frames waited 19 to 22 s in its own
   modem. With a pause every few seconds they wait 7 to 8 s. The pause and the next key-up cost about a fifth of the airtime.

Wrong guess: that the air rate is all that the relay's timers need. A half-duplex turnaround is about 2 s, ten times a
frame's airtime at 9600 baud, and with timers from the rate alone half of a 20 kB bundle arrived in 45 s.

### Asking is off by default

On a line that passes KISS bytes as they are, any station can answer `TXBUF:99999`. `another_station_slows_a_transparent_kiss_line` showed that this kept 5 kB back for over a minute, where it needs 6 s.
A daemon could notice such a line by hearing another's query, but a beam's sender hears none, so that would leave the one-way case open. We did not build it.

So the operator now says `txbuf=on`. The price is an upgrade step: a Dire Wolf at 1200 baud with neither that nor a `rate` gets the growing queue above. That is visible on the first day, whereas the attack comes when a revocation does.
The tests of Dire Wolf and of a blocked modem now turn the option on, and are otherwise unchanged.

### What a holder sends after the asker is done

The script `kiss_stale_wants` allows about 47 messages to the modem in the 22 s after activation. Nothing cancels a request, so the holder sends all that the last one
asked for. Dire Wolf takes the channel by chance, and a request that misses a pause waits for a whole burst more. It then asks again for what came meanwhile.

| Program | Runs | Load average | Frames of data | Adverts and statements | Queries | All: mean, and most |
|---|---|---|---|---|---|---|
| 3f2bd40 | 16 | 70 to 630 | 18 | 2 | 4.5 | 24, and 31 |
| This release | 16 | the same | 19 | 4 | 6 | 29, and 35 |
| This release | 12 | 150 to 780 | 22 | 3.5 | 7 | 33, and 50 |

The run with 50 failed. In it, a frame of the asker's had waited 14 s in its modem, where 5 to 8 s is usual.

## Any other modem

A Unix `SOCK_SEQPACKET` socket, on which the daemon listens. A child process on standard input would need framing, and would
run inside the daemon's sandbox. Datagram sockets cannot tell that the other end has gone. Messages are a word and the rest,
so the example adapter is 55 lines with no parser. Frames have a word too: otherwise junk from the air could pass for `down`.
