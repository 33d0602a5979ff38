# The HTTP client, read against RFC 9110 and curl

Six faults came from what other programs' users had met. Each was a place where the client knew only the servers that it had been tested with. So this went through what it sends,
and through each status and header, and compared its certificates with curl's.

## Answers

| The server | Before | Now |
|---|---|---|
| Compresses unless told not to | "a login page" | `Accept-Encoding: identity`, for 27 bytes a request |
| Has its files stored as gzip | the same | They are inflated in small pieces, and only inflated bytes count as progress |
| Widens a range | "not the signed ones" | `Content-Range` decides. Bytes before are skipped, and bytes after are used |
| Gives several ranges, or one of the gzip | the same | The whole file is asked for, under the budget's rule for whole files |
| Answers 203, or an unknown 2xx | refused | As 200 |
| Sends `Retry-After` | seven requests in 45 s | One. A date counts from the server's `Date`, since the truck's clock may be wrong |
| Redirects | refused | Followed, if it is the same file on the same server |
| Is a cache without the mirror's headers | stale for as long as it liked | `Cache-Control: max-age=10` while the server is in doubt, and for good once `Age` has shown an old head |
| Is a proxy that wants a `User-Agent` | "tunnel error: unsuccessful" | CONNECT goes through hyper's own client, which shows the status and takes any 2xx |
| Folds or misspaces its headers | "no answer came" | hyper's lenient settings |

`widened_range_is_called_a_forgery` has ten such servers. A pause is capped at five minutes, since a mirror is not trusted. It holds for the whole link: a pause for each address
would have let a fleet ask all eight of a CDN's. `no-cache` was not chosen, since a fleet sends the header together whenever the issuer stops. `If-Modified-Since` is not sent, since two heads can share a second.

## Connections

hyper-util's connector divides its time limit among the addresses, and has no setting for a floor. The link now dials by itself: a new address every 2 s beside the earlier ones, each with 30 s.
Eight addresses at a round trip of 4 s went from never to 12 s, which is the time over one. RFC 8305 suggests 250 ms, but each try is billed. An address that has answered badly waits 10 s,
or a stale server nearby would always beat a sound one far away.

`TCP_USER_TIMEOUT` has the same length as the probes, so unacknowledged data no longer suspends them: 103 s, where it was 625. It cannot be shorter, since Linux also applies it to the probes.

A name was looked up for every connection and billed for none. It is now billed, with the search domains after a failure. An answer is kept for five minutes while the server is well, and
for as long as the name server is down. With a missing name the link counts 4,096 bytes for 2,832, since the estimate allows for IPv6 and for records.

## One rule for leaving

The link left a server only if a lookup showed another address. Behind a load balancer it kept its connection to a stale server for good. Now every kind of trouble has one answer,
in `Client::judge`: pass the caches, look up again, put the address last, and reconnect. A move also ends the pause between polls, so seven bad addresses cost 254 s, where each cost a poll (computed).

A link must also notice. One that reads static files without a budget now fetches a heartbeat every four minutes, which adds a quarter to its requests. For long polls the same would take an
idle month from 3.1 MB to about 7.5 (computed), so a single address in front of several `--serve` gateways still needs `confirm=4m`.

## Certificates

| Option | For | Against |
|---|---|---|
| OpenSSL itself | Exactly curl's verdicts | A C library for each of three architectures, and for `cargo install` |
| aws-lc-rs | P-521 and SHA-512 with one feature | A large C build, and no RSA-PSS keys, version 1 or names in the subject |
| **RustCrypto beside `ring`** | Only verification and one key exchange, in Rust | 23 small crates |

The library still follows every chain. It matches an algorithm's identifier byte for byte, and OpenSSL signs with the longest salt that fits, so RSA-PSS needs 45 entries.
`openssl x509 -req` makes version 1 without names, and `openssl req -x509` marks everything as an authority. Those pass by a check of one signature, against a trusted certificate without limits on names.

`truck_and_curl_differ_on_certificates` has twelve certificates that curl takes and nine that it refuses, and asks curl each time. Still refused are Ed448, whose crate has no release,
Brainpool curves, and an RSA-PSS key in TLS 1.2, which rustls does not allow. Status says which algorithms work.
