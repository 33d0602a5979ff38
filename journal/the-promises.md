# The promises, and how each is checked

This is what the brief and the manual of 0.3.0 promise, as listed by models that wrote none of the code. The list was made for an earlier release, and then brought up to date from the changelog and the manual's guides.
The manual has the exact terms, and the [threat model](../docs/threat-model.md#what-no-design-could-promise) and the [known issues](../docs/known-issues.md) have the exceptions.

The last column is about [the record](../tests/record/README.md). "Files" means that a claim of `check.py` starts with the id, and "Lists" that `lists_check.py` has one. A claim may check only part of a promise.
Where another check is named, that is the manual's word, and it was not run for this list. [The results](promises-checked-from-outside.md) are in an entry of their own.

## The brief

| Id | Promise | Checked by |
|---|---|---|
| B1 | A device activates only bundles that are byte-identical to what the issuer signed. Forged or corrupt symbols never change active policy. | Files |
| B2 | In each policy class the active version never goes backward, even after a crash or restart. | Files |
| B3 | Replayed old bundles and superseded bundles are refused. | Files |
| B4 | Activation is atomic and durable: a version that a device has reported active survives a restart, and a device never runs a mix of two versions. | Files |
| B5 | At least 99% of devices that have had 10 minutes of total contact with holders reach the latest version. An urgent revocation reaches 99% of trucks that have had 10 minutes of total contact with any holder. | Files, on wires and a fast radio. The lab has short contacts |
| B6 | Any device may lag, and it reports its active version and that version's age honestly. | Files |
| B7 | The issuer keeps no per-recipient state, and its traffic does not grow with the size of the fleet. | Files: no address is saved. `bench/promises.py` measures the traffic |
| B8 | Forgery floods: injected junk at 50 times the genuine traffic costs a cheap hash check, not a signature check, so relays do not stall. | Files |
| B9 | Duplicate saturation: the choice of symbols avoids the coupon-collector trap, in which 200 relays repeat the same symbols and a device gathers 20,000 copies without decoding. | Not by the record. The [lab](../docs/lab.md) does |
| B10 | Churn: 40 issuances a day, with superseded versions in flight, fit in a bounded buffer of a few hundred MB on each device. It holds several 8 MB bundles in progress, and superseded partial bundles are evicted. | Not by the record. The [lab](../docs/lab.md) does |
| B11 | Any truck or unit may relay, and some relays are hostile. Any device that has decoded can mint fresh, verifiable symbols without the issuer's keys. | Files: honest relays. The lab has hostile ones |
| B12 | This works over whatever link is up, down to 4 kbps satellite bursts, for 60,000 trucks, 9,000 sensors and 1,200 roadside units, and about 40 bundles a day of 50 KB to 8 MB. The system itself is in Rust. | Not by the record. See the [benchmarks](../docs/benchmarks.md) |

## Lists

| Id | Promise | Checked by |
|---|---|---|
| N1 | A change that is acknowledged with 200 is durable. One with 202 is on that machine, and an addition is signed all the same. | Lists |
| N2 | An addition wins: a removal takes back only the additions up to the state that it names, so any request can be repeated. | Lists |
| N3 | A removal's reply says if a later addition keeps the id listed. | Lists, for the write API |
| N4 | The write API's `GET` answers with every acknowledged change. | Lists |
| N5 | A device lists only ids that were added, shows no part of a request, and never clears an id that it has listed unless that was removed. | Lists |
| N6 | A device says "clear" only by a whole list: not one that is damaged, disputed, known to lack an urgent change, older than `max_age`, or below a version that it has shown. | Lists |
| N7 | A confirmation covers the urgent additions from before it. | Lists, with 30 s for another machine to sign |
| N8 | An urgent change is signed at once, a bulk one within 15 s and a routine one with its batch. Another machine signs a lost one's changes within about ten seconds. | Lists, only that all agree in the end. The benchmarks have the times |
| N9 | Outages, a lost machine, and a restored directory or bucket need only the steps in the manual. After `issuer revoke`, the list is as its log says. | Lists |
| N10 | `list log` shows each change. | Lists, for additions |
| N11 | A token allows only its service's lists and verbs, a change to the tokens counts within a second, and a request over the quota becomes bulk. | Not by the record. Rust tests and fault scripts do |
| N12 | A list has no rollback, rollout, schedule, delegate or panel. | Not by the record. Rust tests and fault scripts do |

## Secret classes

| Id | Promise | Checked by |
|---|---|---|
| X1 | Only devices with a key can read a secret class. Gateways and mirrors carry it without one, and the bucket has files only encrypted. | Lists, with `--secret`: the gateways' disks, the logs and the mock's objects are searched. Frames are not |
| X2 | The API answers for a secret only with the device's token, and only the daemon's user and group can read the file. | Lists, with `--secret` |
| X3 | An evicted device reads nothing that is published afterwards, and an eviction counts on every machine of a bucket once `evict` returns. | Lists, with `--secret`: two trucks are evicted under load |
| X4 | Evicted devices gain nothing by pooling their keys. A secret bundle's hash helps nobody to test a guess. | Not by the record |
| X5 | Other devices need nothing after any number of evictions. | Lists, with `--secret` |
| X6 | A class stays secret, and a restored or rebuilt issuer forgets no eviction. | Lists, for restores. Fault scripts have rebuilds |

## Inside other programs

| Id | Promise | Checked by |
|---|---|---|
| P1 | The C library keeps a daemon's promises, and installs no signal handler, starts no process and shows only its own symbols. | Not by the record. CI's stage `library` does |
| P2 | The small receiver checks releases as a daemon does, follows new keys and survives a power cut, in 64 kB of RAM and 192 kB of code. | Not by the record. CI's stage `firmware` does, on an emulator |

## Gateways

| Id | Promise | Checked by |
|---|---|---|
| G1 | A gateway needs no keys or list of trucks, and sends a release at once to trucks behind NAT. | Files |
| G2 | Data goes only to named peers and guests that echoed a cookie within 200 s, so a forged address directs none at a victim. A guest is forgotten 250 s after its keepalive was due. | Not by the record. Rust tests and fault scripts do |
| G3 | A truck polls after five sixths of `nat` (60 s), and at least every 400 s. Under 780 kB a day it polls less, down to every 4 minutes. | Not by the record. Rust tests and fault scripts do |
| G4 | With `confirm=15m` (the default up to `budget=5MB`), releases still come at once, and a `--max-age` above 16 minutes passes. | Files |
| G5 | A truck moves to the name's next address within a minute of its gateway dying, or four of it losing the issuer; ten with `nat=10m`. With two peers it loses no time. | Files: only the truck with two peers |
| G6 | A gateway that restarts with its `DATA` reaches its trucks at once; any other, at their next poll. | Files |
| G7 | A link with a fixed port, no budget and at least 1Mbit holds 2,097,152 trucks, and otherwise 16,384. With one core for each 80,000 trucks, revocations reach 99% within 5 s, also beside bundles. | Not by the record. See the [benchmarks](../docs/benchmarks.md) |
| G8 | `/ready` is 200 on an issuer, or once a gateway has caught up and while a `peer=` answers. It is 503 within 65 s of the last answer. | Files: only the 200 |
| G9 | A gateway with 100 or more trucks serves bundles from one stock, and keeps no transfer for any truck. | Not by the record. Rust tests and fault scripts do |
| G10 | A truck leaves a gateway that is stale or hides a release, also behind a load balancer. Peers older than 0.2.0 get nothing, and are counted. | Not by the record. Rust tests and fault scripts do |

## A device

| Id | Promise | Checked by |
|---|---|---|
| D1 | Only bytes with a release's signed length and SHA-256 reach `DATA/active/CLASS`. A power cut leaves the old bundle or the new, never a mix, and a reported version survives it. The disk must honour `fsync` and renames. | Files |
| D2 | Nothing lowers the floor, and a new device takes nothing older than its trust file lists. If only `DATA` is lost or restored, the device fetches again, and shows no old bundle once the daemon is ready. | Files |
| D3 | A superseded release is refused once its successor is heard, unless it brings an urgent version. | Files |
| D4 | A device keeps its urgent version against a routine release that leaves it out, even across a plain rotation, shows `disputed`, and reports it on two-way links. | Files |
| D5 | An active bundle is hashed at each start, whenever its file changes, and every half hour. A damaged one is withdrawn (`recovering`) and replaced. | Files |
| D6 | With a floor that is lost, copied, restored from files or in RAM, a device withdraws its bundles (`waiting`), still relays, and activates only what a statement dated after its start vouches for. Snapshots, floors moved aside, FAT and FUSE may go unnoticed. | Files |
| D7 | `device adopt --never-restored` makes a moved device believe its floor. With `--image`, each clone also gets its own draw. A lost floor alone brings no revoked key back. | Files |
| D8 | `DATA` and the floor stay within `--storage-cap-mb` (256). An incompressible bundle needs about 3.3 times its size while it arrives; one that does not fit is `no-room`. | Files |
| D9 | On a full disk a device first drops what it keeps for others; failing that, it keeps its active bundles, reports `storage_trouble` and keeps trying. A revocation does not wait for room that eviction can make. | Files |
| D10 | `--memory-mb 32` is enough for every release, perhaps whole instead of patched. A lower process limit wins. | Files |
| D11 | Progress adds up over contacts and holders. A device a few versions behind fetches only the difference, and a holder with room can bring any neighbour to its active version. | Files |
| D12 | With `class` set, only those classes are activated. A retirement removes the bundle, and a later release revives it. | Files |
| D13 | A file of a newer format is refused and never overwritten. Every earlier format opens. | Files |
| D14 | Ten minutes after faults end, every device agrees with `issuer status`. No process panics, ends unasked or hangs for 2 minutes. | Files |

## Time and ages

| Id | Promise | Checked by |
|---|---|---|
| T1 | Nothing expires, and no clock blocks an unscheduled release on a device that has its floor. | Files |
| T2 | `AGE` counts from publication, is at least the time since first hearing, and is `unknown` rather than too low, unless nothing contradicts a wrong clock or date. With right clocks it is neither 20 ms too low nor 1 s too high. | Files |
| T3 | A heartbeat confirms only the version and content that it lists. A device that is cut off stays `current` while `CONFIRMED` grows. `current` never hides a newer known version. | Files |
| T4 | Without a time service, ages are unknown while `clock` is `slow` (over a minute behind the issuer) or `unknown` (booted without a hardware clock). So is that of a statement that came over a minute before its date. | Files |
| T5 | A clock that steps back lowers no age, unless the issuer's goes back alike by over a day. | Files |
| T6 | A `waiting` device recovers in about a minute beside a gateway. If its clock is unset or over a day slow, it waits until that is set. | Files |
| T7 | A scheduled bundle is never early unless a source of time is fast. A device that cannot trust its clock shows `awaits-time`. | Files |

## A device's clients

| Id | Promise | Checked by |
|---|---|---|
| C1 | A refused command prints the cause, changes nothing, and exits with 1, or 2 for a bad command line. One that fails after a change says so. 3 means signed without the bucket, and 4 means another version. | Files |
| C2 | `device status`, `export` and `import` work with or without the daemon. Root's commands act as `DATA`'s owner. `--json` has the documented keys, with `null` for unknown. | Files |
| C3 | `--max-age` exits with 2 if a class taken has no bundle, was not confirmed in time, is `rejected` or `disputed`, may be a thief's, has a newer version that cannot be taken, or its hook or OPA has not taken the active version. An unheard class counts only if `class` names it. | Files |
| C4 | It also fails once a verified release shows an urgent version that is not active, across restarts and new keys, unless that release could not be stored. A heartbeat alone gives only `fetching`. | Files |
| C5 | The API is read-only, with 128 connections and 16 kB of headers. `/status` is the status JSON. `/health` is 200 if the daemon answers in 5 s, else 503. | Files |
| C6 | `/bundles/CLASS` gives the active bundle, gzipped, with its SHA-256 as `ETag`; 404 if none; 503 if damaged or busy. `Prefer: wait=SECONDS`, up to 3,600, waits for a new one, so OPA loads it at once. | Files |
| C7 | For a retired class OPA gets an empty bundle, which clears all its data only if the class had no `roots` and OPA had loaded it. | Files, with `--opa`; only classes with `roots` |
| C8 | With one OPA, status shows `behind` after three refusals, 150 s without a fetch, or a retired class still loaded; and `leftovers` for an earlier rootless bundle's data. | Files, with `--opa` |
| C9 | `/metrics` has every documented name and meaning, and omits unknown values. The sample alerts work. `floor_trouble` is 1 if the next start will be `waiting`. | Files |
| C10 | If a check fails or takes over 30 s, the last good version stays, the class is `rejected`, and the bundle is still relayed. Retries start at 10 s and slow to hourly. | Files |
| C11 | Checks and hooks run without a shell, in the config's directory, with `DRIFTCAST_CLASS`, `_VERSION`, `_SHA256` and `_FILE`. A check gets the bundle on standard input. | Files |
| C12 | A hook runs at least once for the newest version, even across a power cut, and with `DRIFTCAST_RETIRED=1` for a retired or dropped class. It does not run for `waiting`, `recovering`, or a rollout step with the same bundle. Runs never overlap or go backward. | Files |
| C13 | A hook that fails or takes over 30 s has its processes killed; the bundle stays active. Retries start at 1 s and slow to 5 minutes. | Files |
| C14 | SIGHUP applies links, classes, groups, checks and hooks. If any change is refused, all old settings stay and status says why. A dropped class loses its bundle; a new check does not test active ones. | Files |
| C15 | The command line beats the config, and its `--link` replaces the whole list. Relative paths start at the file's directory; `~` and `$NAME` are not expanded. | Files |
| C16 | A parcel (1 GB at most from a pipe) is checked like any link. `import` fails if a later-dated release cannot take effect, or one is rejected or lacks room; `export` fails if it lacks an active bundle. | Files |
| C17 | The library's `Daemon` installs no signal handler, leaves the allocator alone and never ends the process. The `device` commands work on its directory. | Not by the record |

## Links and budgets

| Id | Promise | Checked by |
|---|---|---|
| L1 | `rate` caps sending over all peers, and `mtu` (200 to 65507) each frame. A wire keeps to the lower of both ends' values. Frames of 200 bytes suffice, unless the issuer's `--mtu` is larger. | Files |
| L2 | Urgent releases go first on every link. No asker can make other data urgent. | Files |
| L3 | An absent interface or modem shows as `down`, and the daemon keeps trying. | Files |
| L4 | UDP needs `peer=` at one end only, and `[::]` covers IPv4 and IPv6. An IPv6 multicast group needs no configured address. | Files |
| L5 | KISS uses 8N1. With `txbuf=on` the speed of Dire Wolf is measured. | Not by the record. Rust tests and fault scripts do |
| L6 | `unix://` takes 1,024 connections from its user and group, and sends on credit. `down` voids credit, and a wrong message gets `error` and a close. After 10 s without credit (longer on slow modems), status warns and one frame goes. | Not by the record. Rust tests and fault scripts do |
| L7 | With `--battery` a device sends less and relays no other classes' bundles. | Files |
| L8 | A beam repeats roots, heartbeats and newest releases for listeners that join at any time. Ten minutes at 4 kbit/s bring about 140 kB. Beyond five minutes' load, revocations and recent releases go first. | Not by the record. The [lab](../docs/lab.md) does |
| L9 | Any two 340-byte frames of a small revocation's capsule bring it. With the fountain, a listener needs about the bytes that it lacks. `newcomers=off` drops whole bundles once they are patched. | Not by the record. The [lab](../docs/lab.md) does |
| L10 | No 24 hours carry more than `budget`, with headers, and both directions on two-way UDP and HTTPS. Strangers' junk is not counted. | Files |
| L11 | Revocations are paid for first, and 14% of a budget is kept for them and for new keys. Routine data can use 15% at once, and about two thirds more over a day. The daemon warns of a budget that is too small. | Not by the record. Rust tests and fault scripts do |
| L12 | A restart does not refill a budget. Without the date, it refills only while running. | Files |
| L13 | On UDP or HTTPS with a budget, a device fetches only its own classes, and others' small revocations if it has anyone to pass them to, unless `relay=all`. One with a single gateway, or `relay=none`, pays for no other class. | Files |

## Mirrors

| Id | Promise | Checked by |
|---|---|---|
| M1 | A mirror, CDN or proxy is trusted no more than any relay: it can delay, but never change what becomes active. | Not by the record. The [lab](../docs/lab.md) does |
| M2 | An issuer or gateway writes `--mirror` to a directory or bucket, outside the storage cap, and trucks hear at their next poll (60 s). With `--serve` they hear at once. | Files |
| M3 | A truck obeys the proxy variables, refuses SOCKS and redirects to another file or server, trusts `ca=`, and reads `token=` for each request. | Files: `ca=` and a redirect |
| M4 | A wrong certificate is refused; an expired one only if the issuer's signed time also shows the expiry. | Files: the wrong certificate |
| M5 | Status names a missing version, a heartbeat over 5 minutes old, a 404, wrong bytes, 30 s of silence, a cut answer, ignored ranges, a redirect and a login page. Cut downloads resume. | Files: a 404 and a redirect |
| M6 | Several daemons may write one mirror. Its head is never torn, names no missing statement, and never goes back unless a root's file was deleted. Files stay 15 minutes after it last named them. | Files |
| M7 | A deleted mirror file is written again within a minute. | Files |
| M8 | Only `head` and `heartbeats` change, each at most 65,536 bytes. `--serve` gives them `max-age=1` and the rest a year, and takes one connection for each 128 kB of `--memory-mb`. | Files |

## Hostile input and limits

| Id | Promise | Checked by |
|---|---|---|
| H1 | No sender, crash or damaged disk can activate unsigned bytes, take a version backward, undo an urgent release, lose a reported bundle, or cause a wrong version or too low an age. Stolen keys, root, whole-disk rollback and a lost floor are excepted. | Crashes and disks by the claims of B and D. The record has no hostile sender |
| H2 | None can crash a node, pass its memory, storage or signature bounds, or, short of jamming or greedy requests, keep a release from a device with enough honest contact. No file or request makes it write outside its directories. | Crashes by D14, and storage by D8. Parsers are fuzzed |
| H3 | Junk costs a look-up or a few hashes (a false shard, a little algebra), never a write or log line. Only a validly stamped forgery costs a signature check. | Files |
| H4 | A device checks at most 250 signatures a second. Links take turns, symbols are not held up, `over_check_budget` rises, and `rotate --new-stamp-bits` voids the stamps. | Not by the record. The [lab](../docs/lab.md) does |
| H5 | No symbol is stored, relayed or decoded before its proof is checked. A malformed part ends its frame; earlier parts stand. No hint silences a node. | Not by the record. The [lab](../docs/lab.md) does |
| H6 | On a radio, one holder's symbols take at most 2/3 of the air, and holders that hear each other 3/4, plus a first burst of 5 to 30 s. Other frames take about a quarter at most. | Not by the record. The [lab](../docs/lab.md) does |
| H7 | Without loss, against a liar that the holder hears, with a quarter of the air, a known release arrives within (2 × airtime / part + 3 × airtime of others as urgent) / 0.45 + 2 patiences. Add 4 minutes if the device cannot hear the liar. | Not by the record. The [lab](../docs/lab.md) does |
| H8 | A withheld newer release cannot block an urgent one. After the first 8 in a class taken, each withheld revocation costs 3 s. | Not by the record. The [lab](../docs/lab.md) does |
| H9 | Every table of a node has the bound that the threat model gives. | Not by the record |
| H10 | A bundle may have 100,000,000 bytes, a fleet 64 live classes (256 with retired), and a name 32 characters. More is refused. | Files: the size and the name |
| H11 | An unknown even field is skipped and relayed. An unknown odd field, kind or codec is refused, and shows `needs_upgrade` only if rightly signed. | Not by the record |

## The issuer, edits and standbys

| Id | Promise | Checked by |
|---|---|---|
| I1 | `publish` signs and saves whether or not `issuer run` is running. Only the daemon sends, and it signs a heartbeat each minute. A linked gateway is `current` within seconds. | Files |
| I2 | The issuer saves nothing about recipients, not even an address. It needs links to only a few gateways, and its traffic does not grow with the fleet. | Files: no address is saved |
| I3 | `--dry-run` signs nothing, and prints the sizes of the patch and the whole, and the memory needed. | Files |
| I4 | Without the matching `--allow-` flag, `publish` refuses a private key in any listed form, also inside base64 or an unencrypted archive; an archive that it cannot search; a blank file or one over 90% smaller; and a new class that differs only in case, punctuation or a final "s". | Files |
| I5 | The limits are 100 MB a bundle, 64 live classes, 256 with the retired, 32 characters a name and 500 bytes a note. | Files |
| I6 | `publish` refuses an OPA delta bundle, and one that switches its class between having `roots` and none. | Files |
| I7 | `rollback` publishes any of a class's last 16 versions (fewer past 256 MB) as a new version. The latest urgent one is always kept. | Files |
| I8 | `retire` makes devices delete the bundle and give OPA an empty one, or your signed `--empty-bundle` of up to 4,096 bytes. Publishing revives the class. | Files |
| I9 | A refused command prints the cause, changes nothing and exits with 1 (2 for a bad command line). One that fails after a change says so. A killed `publish` is safe to repeat. | Files |
| I10 | No routine publication undoes a revocation, even across a rotation, unless that revocation's key was revoked. | Files |
| I11 | Every machine picks the same winner of a conflict: the side with the latest urgent decision that the other lacks, else a halt over a promotion, else the later. | Files |
| I12 | A conflict within a class's last 64 decisions fails `issuer status`, which names both versions, until `settle` or an urgent publication. | Files |
| I13 | `issuer status` also fails on suspected theft, twin roots, a tampered log, a lost or damaged release, or a store that refuses writes. Metrics show theft, conflicts, doubt and a failing store. A full disk refuses publications and may stop heartbeats. | Files |
| I14 | All machines that joined a bucket can `publish` and `run` at once, though a race in one class can fail. A CI runner needs only the release key, `trust.json` and the bucket. Secret keys never go in the bucket. | Files |
| I15 | `init` and `move` test the bucket's `If-Match`, `If-None-Match` and permissions. List, get, put and delete are enough, and the issuer removes its own old files. | Not by the record |
| I16 | For its bucket, the issuer contacts only hosts that the `AWS_*` variables name, follows no redirect, and reads neither `HTTPS_PROXY` nor AWS profiles. | Not by the record |
| I17 | The bucket has 10 s to answer, and 408, 409, 429 and 5xx are retried for 20 s. A 32 kbit/s uplink works, and so does a server that takes one write a second to a key. | Not by the record. Rust tests and fault scripts do |
| I18 | No outage, sweep, `join` or `move` deletes an acknowledged release or a page of the log. A lost or damaged object holds up no other class, and a machine with a sound copy puts it back. | Files |
| I19 | While the bucket is out, daemons send, heartbeats stop and `publish` fails. `publish --urgent --without-bucket` works, and exits with 0 only if a neighbour has the release. `export --without-bucket` carries it. | Files |
| I20 | Once the bucket is back, `issuer status` copies that release there. It reports a conflict if the class was published meanwhile, even if this machine had overheard that. | Files |
| I21 | Whoever can write the bucket cannot forge a release or edit the log unnoticed, but can stall or hide publications and silence a conflict. | Not by the record |
| E1 | `issuer get` gives the present bundle, and `publish --if-version` replaces only that version. | Files |
| E2 | Without that flag, `publish` refuses an edit of a text file that reverses a recent urgent release. | Files |
| S1 | No machine signs a heartbeat while a standby is silent, until that is back or dismissed. An urgent rollback that may undo an unheard revocation needs `--unheard`. | Files, with a bucket |

## Keys

| Id | Promise | Checked by |
|---|---|---|
| K1 | Only a change of keys needs the root key. Devices hold no signing key, and learn new keys from neighbours without a new trust file. | Files |
| K2 | `rotate` replaces the release and heartbeat keys, signs each class's newest release again, keeps rollouts and panels, and lists any class to publish again. | Files |
| K3 | A note beside the root key prevents two roots for one epoch, unless it was rolled back too. Twin roots are reported, and another rotation heals them; after `--abandon-twin`, the twin's devices need enrolling again. | Not by the record. Rust tests and fault scripts do |
| K4 | A root needs the threshold of both the old and the new root keys. Lacking signatures, `rotate` and `revoke` write `next-root` and fail, and the old keys stay in force. `sign` without `--key` only shows the change. | Files |
| K5 | `--passphrase` encrypts keys, `--token` makes them in a PKCS#11 token, and later rotations on that machine keep the protection. `init --token` leaves the root key a plain file. `--key` takes a token URI or an OpenSSL Ed25519 key. | Not by the record. Rust tests and fault scripts do |
| K6 | No private key is written to a log, parcel or link, and no message prints a `pin-value`. | Files |
| K7 | An issuer that hears, on a two-way link, a release that its key signed and its log lacks reports `suspected theft` and does not beam it. The alarm lasts until the log has it or the key is dropped. A delegate's stolen key raises none. | Files |
| K8 | `revoke` changes the keys even when it then exits with 1, and names the disputed classes. Devices keep the thief's bundles there until each is published or retired with `--urgent`. In other logged classes they give up a thief's release that the issuer never heard of. | Files |
| K9 | `revoke --overrule` puts every undelegated class back to its last line in the log. With a bucket, `revoke` trusts only this machine's releases and those named by `--trust`. `--dry-run` changes nothing; `--without-bucket` leaves every class disputed. | Files |
| K10 | A truck is safe once it shows the issuer's epoch and versions, and no other active class. One out of reach still believes the thief. | Files |
| K11 | A delegate's releases count only in its classes, and outlast rotations that keep its key and do not raise the proof of work. Its first needs `--urgent`, and its routine ones undo no other signer's revocation. Devices with the root that removes it refuse its releases. | Files |
| K12 | A root has at most 16 keys of each kind, 64 classes a key, and `--stamp-bits` of 27. | Files: the proof of work |

## Approvers and the audit

| Id | Promise | Checked by |
|---|---|---|
| A1 | A panel has up to 16 approvers and a threshold of over half of them. Every device enforces it: neither the issuer nor fewer approvers can make a bundle active in its classes. | Files, with `--panel` |
| A2 | An approver needs only the program and a personal key, which may have a passphrase but no token. Anyone may carry the panel's file, `join` restores a share from it, and files are safe to back up. | Not by the record. Rust tests and fault scripts do |
| A3 | Once there is a panel, the release key signs only the other existing classes and those in `--allow-class`. | Files, with `--panel` |
| A4 | Until the first approval, devices keep their version but none can fetch it. Proposing with `--next-root` avoids that gap. | Not by the record. Rust tests and fault scripts do |
| A5 | `--propose` on `publish`, `rollback` or `retire` publishes nothing. With `submit --wait`, the release goes out with the last approval. | Files, with `--panel` |
| A6 | `approve` shows the note and changed lines, and asks unless given `--yes`. A `CAUTION` names what it cannot show, such as a binary or over 2,000 lines. `--extract` saves both bundles. | Files, with `--panel` |
| A7 | A proposal is refused if its class or panel changed, the issuer was restored, it is dated over two minutes ahead, it hides a staged bundle, or it starts before an urgent version that this approver signed (unless `--abandon`). | Files, with `--panel` |
| A8 | The log has a signed, chained line for each release and rotation. `--note` is signed, and never reaches devices. A rollout's staged bundle and terms are signed too. | Files |
| A9 | `audit` needs no key or network, only any `trust.json` of the fleet. It exits with 1 if a line was altered, removed, doubled or moved. A cut end shows only by a parcel from a device that heard it. | Files |
| A10 | Lines shown as `before-upgrade`, `earlier-program`, `revoked-key` or `twin-root` are unproven, but pass. An unknown key is refused; other line ends, a byte order mark and UTF-16 do no harm. | Not by the record |
| A11 | `issuer log` and `issuer status` fail on a tampered log, while publishing works. `--acknowledge` ends the alarm, and an audit goes on failing. A restored issuer's next line says that it was restored. | Files |

## Coverage

| Id | Promise | Checked by |
|---|---|---|
| V1 | `fleet report` prints a summary or JSON, and `--out` writes one self-contained page. It reads up to 4,096 gateways or saved copies of `/coverage`. It names no trucks. | Files |
| V2 | It names and leaves out a gateway that does not answer in 10 s. With the present `trust.json`, it shows a release that reached no gateway. | Files |
| V3 | `guests` counts every device that polls a gateway's UDP link, once at each gateway and for about five minutes after it leaves. `passers` samples radio arrivals, with a 95% range. Unheard trucks, and those parked in radio range, are not counted. | Files |
| V4 | A device is `current` with the release or a later one, `rejected` if its check failed, and otherwise `behind` or `unknown`. Only devices that take the class are counted. | Files |
| V5 | The time to 99% counts from publication, and is a projection until 99% of connected trucks have the release. | Files |
| V6 | In a rollout those figures are for the general bundle. The staged one has counts of running, rejected, waiting and outside, which can trail by 20 s. Older devices are unknown, or outside if passing. | Files |
| V7 | Another fleet's trucks are not counted as having a release. Counts are unsigned, and a restart forgets them. | Not by the record |
| V8 | `fleet wait` returns only once that share of the connected trucks has the version. | Lists |

## Rollouts

| Id | Promise | Checked by |
|---|---|---|
| R1 | A staged bundle becomes active only on devices in its share or in one of its groups (up to 16). The others carry it and keep the general bundle. | Files |
| R2 | Each device picks its draw once, so the same devices always go first. One that derives it from its hardware keeps it across a wipe. | Files: not across a wipe |
| R3 | Widening with `promote` keeps every device that was in the stage, and sends only a statement. Without `--stage`, everyone gets the bundle. | Files |
| R4 | `rollback` without a version halts a rollout, and devices return to the general bundle. Any other release of the class ends it too, as does `issuer revoke`. A routine `publish` of the unchanged general bundle does nothing. | Files |
| R5 | Trucks with an `--urgent` halt refuse a promotion by a machine that never heard of it. Without the bucket, a rollout can be halted but not started or promoted. | Not by the record. Rust tests and fault scripts do |
| R6 | No device activates a `--not-before` bundle early by its own clock alone. It can be early only by a false time service, fast dates from the issuer, or a hardware clock set forward before a boot. | Files |
| R7 | A truck with the bundle needs no link on the date. Without a time service it is late by the signed time's journey, 9 s a day without contact, and any time off if it has no hardware clock. | Files |
| R8 | With `--stage`, only that stage activates on the date. Publishing again moves the date. A truck that missed a halt still activates, and leaves the bundle when it hears. | Files |
| R9 | A device stays out of a stage, and says so, if it lacks the disk or memory to return. Outside the stage, a link with a budget defers a large staged bundle. | Files |
| R10 | A class stays `current` outside the stage or before the date. A device that leaves a group keeps its staged bundle until the next `publish`, `promote` or `rollback`. | Files |
| R11 | A panel's class cannot have a rollout. | Files, with `--panel` |

## Backups, packages and upgrades

| Id | Promise | Checked by |
|---|---|---|
| O1 | The commands in the guides and runbooks work as written. | Not by the record. CI runs the guides |
| O2 | A backup of `keys`, `settings.json` and `trust.json`, taken after each rotation and `move`, is enough. | Not by the record |
| O3 | A restored issuer repairs its history from a surviving `ISSUER.floor`. Without it, each class takes no routine release and is not confirmed until published with `--urgent`. After a whole-disk snapshot, you must delete that directory. | Its faults, under the other claims |
| O4 | A moved issuer goes on after `issuer resume`, with `--keep-rollouts` during a rollout. | Not by the record |
| O5 | A lost issuer is rebuilt from the root key, any `trust.json`, its `--mtu` and the bundles; an old trust file needs a gateway. With the release and heartbeat keys, no rotation is needed. With root keys lost, publishing still works. | Not by the record |
| O6 | `issuer move` fills an empty bucket, and `issuer status` on each machine puts back what it remembers. | Its faults, under the other claims |
| O7 | It builds on Linux with Rust 1.94 and a C compiler. `packaging/build-deb.sh` makes an amd64, arm64 or armhf package. Installing starts nothing, upgrading keeps settings and restarts a running daemon, and purging keeps data and floors. | Not by the record. CI builds and installs the packages |
| O8 | Each daemon has its own user and writes only to its own directories, so a device's hooks cannot read an issuer's keys. | Not by the record |
| U1 | Everything that an earlier release stored opens. A program refuses a newer format, and never writes over it. | Files, with `--old` |
| U2 | This release works beside 0.2.0. Upgrade the issuer's machines, then gateways, then trucks. | `--old` and `--mixed`, under every other claim |
| U3 | The issuer refuses a feature that the fleet's oldest program cannot read. | Not by the record. Rust tests and fault scripts do |
