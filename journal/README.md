# Journal

Each entry is one design decision: the problem, the options with their numbers, and the wrong guesses. An entry tells how things stood when it was written, and the [manual](../docs/README.md) says what holds today.
[bugs/](bugs) has one file for each bug, with its cause and its test.

## Ten decisions to read first

1. [Authenticating each symbol](symbol-authentication.md) explains why a relay can check every symbol with hashes alone, and mint fresh ones without a key.
2. [One patch log, in place of chains or a cumulative patch](patch-log.md) explains how one stream of patches serves every device, however far behind it is.
3. [The floor holds the signed releases, and writing it is the commit](store-floor.md) explains why writing the floor is the commit of an activation, so that no crash takes a device back.
4. [The issuer's history as a set that only grows](issuer-history.md) explains why the issuer's history only grows, and what a class holds is a function of it.
5. [Honest ages with a clock that cannot be trusted](clocks.md) explains how a device reports an honest age without a clock that it can trust.
6. [One governor for the airtime of a shared link](governor.md) explains how a shared radio is divided when every hint can be forged.
7. [A beam ranks whole units](beam-units.md) explains what a one-way beam sends first.
8. [A gateway keeps no state for a transfer](stateless-transfers.md) explains why a gateway keeps no state for a transfer.
9. [A list's log, and who signs it](list-log.md) explains how many writers on several machines change a list and lose nothing.
10. [The explorer: a storm, then a calm](explorer.md) explains how seeded faults find the bugs that tests do not.

## Formats, codes and patches

- [Format 2, sketched before any of it was built](format-2.md)
- [RaptorQ, and the price against Reed-Solomon](code.md)
- [Blocks of 1,024 symbols](block-size.md)
- [Authenticating each symbol](symbol-authentication.md)
- [A rank sieve against dependent symbols](dependent-symbols.md)
- [Serving before the tree is rebuilt](first-fresh-symbol.md)
- [Who chooses where a run starts](run-starts.md)
- [How hard a stamp should be](stamp-difficulty.md)
- [One patch log, in place of chains or a cumulative patch](patch-log.md)
- [One stream for every lag](one-stream.md)
- [The differ](differ.md)
- [Patching inside wrappers](wrappers.md)
- [A revocation in two frames](capsules.md)
- [Revocations as a stream](streams.md)
- [Proving ancestry from signed statements](signed-ancestry.md)
- [Where the fleet's oldest program is stated](oldest-program.md)
- [Stored files outlive the programs that wrote them](older-programs.md)

## What a device accepts and reports

- [Decisions, delegates, retirement, and floors that go back](decisions-and-floors.md)
- [One sorted set of in-between releases](in-between-releases.md)
- [An urgent version is a real release's own](real-urgent-versions.md)
- [A device that gives up a revocation says so](given-up-revocations.md)
- [One saved record of what a device has heard](what-a-device-has-heard.md)
- [Evidence only grows](evidence-only-grows.md)
- [A root that names the releases which stay valid: built and withdrawn](honoured-releases.md)
- [Shortcuts across rotations](shortcuts-across-rotations.md)
- [Retirement on devices](retirement-on-devices.md)
- [Telling "none yet" from a retirement](none-yet.md)
- [Honest ages with a clock that cannot be trusted](clocks.md)
- [How much of the fleet has it](coverage.md)
- [`fleet wait`](waiting-for-a-fleet.md)
- [Freshness without a clock](nonces.md)

## A device's disk and memory

- [The floor holds the signed releases, and writing it is the commit](store-floor.md)
- [A device believes only the floor that it wrote, where an operator put one](believed-floors.md)
- [After a restore, the operator vouches for parcels and not for the floor](adopting.md)
- [Starting on a full disk](full-disk.md)
- [Old bundles give way](old-bundles-give-way.md)
- [Urgent work first, and fewer syncs](job-order-and-syncs.md)
- [Memory that does not grow with the bundle](small-memory.md)
- [Every version in 32 MB](every-version-in-32-mb.md)
- [Three targets that a device once met](three-missed-targets.md)
- [32-bit Arm](32-bit-arm.md)
- [A device on a battery](batteries.md)

## The daemon and the programs beside it

- [The daemon's threads, naps and allocator](daemon-loop.md)
- [Why 8 MB over loopback took twice as long as in format 1](loopback.md)
- [Reloading a daemon's settings](reloading.md)
- [Running a hook at least once](hooks.md)
- [Serving bundles to OPA](serving-bundles.md)
- [What OPA has in force, and what a retirement removes](opa-retirements.md)
- [An image, gateways in Kubernetes, and a dashboard](containers-and-dashboards.md)

## The issuer

- [The issuer's state: one head, swapped atomically](issuer-state.md)
- [The issuer's history as a set that only grows](issuer-history.md)
- [A lock that a paused process cannot keep](issuer-lease.md)
- [An issuer that may have forgotten something](issuer-doubt.md)
- [Versions, and an issuer that has lost its memory](versions-and-recovery.md)
- [What a rebuilt issuer may publish, and what a new root overrules](what-a-rebuilt-issuer-may-publish.md)
- [An issuer that is restored from a whole-disk snapshot](restored-snapshots.md)
- [A heartbeat waits for every machine that may sign alone](roll-call.md)
- [A revocation during an outage succeeds once it has left the machine](outage-revocations.md)
- [Waiting out a bucket's hiccup](bucket-retries.md)
- [Real stores and tokens](real-stores-and-tokens.md)
- [One check before signing](one-check-before-signing.md)
- [Stale edits](stale-edits.md)
- [The time to publish](publishing-speed.md)
- [Finding private keys in a bundle, and keeping the issuer's own](guards-and-keys.md)
- [The memory of the search for private keys](key-search-memory.md)
- [A revocation of keys that waits for signatures](waiting-revocations.md)
- [How a class comes to need several people](approvers.md)
- [How a proposal waits for `submit`](sealed-approvals.md)
- [An audit trail that an earlier program cannot spoil](audit-trail.md)

## Lists and secret classes

- [A list's log, and who signs it](list-log.md)
- [Lists on devices](lists-on-devices.md)
- [Recording a list's writers and readers](recording-lists.md)
- [Wrapping a key for all but the evicted](evicting-devices.md)
- [Secret classes](secret-classes.md)

## Rollouts

- [How a rollout is signed](rollouts.md)
- [Rollouts in the issuer](rollouts-in-the-issuer.md)
- [Rollouts in the planner](rollouts-in-the-planner.md)
- [Rollouts on the links](rollouts-on-the-links.md)
- [When a device draws, and how a stage is counted](draws-and-stage-counts.md)
- [The time that a schedule waits for](time-for-schedules.md)
- [Exploring rollouts](exploring-rollouts.md)
- [Scoring rollouts](scoring-rollouts.md)

## Gateways and UDP

- [A gateway's idle guests are rows](gateway-rows.md)
- [A gateway keeps no state for a transfer](stateless-transfers.md)
- [Each guest is pushed what it lacks, from a chronicle](pushes-from-a-chronicle.md)
- [Pacing a drawer](pacing-a-drawer.md)
- [Two targets that a gateway misses](two-misses-of-a-gateway.md)
- [A truck is sent only the classes that it takes](only-the-classes-taken.md)
- [Editions for a gateway's idle guests](editions-for-idle-guests.md)
- [When a gateway is ready](ready-gateways.md)
- [How a truck finds a gateway that works](finding-a-gateway.md)
- [A truck judges a gateway by what it delivers](judging-a-gateway.md)
- [The frames of an idle truck](idle-trucks.md)
- [Seals on UDP wires](seals.md)
- [Who is sent data on a UDP link, and what a budget counts](udp-peers.md)
- [Congestion control for UDP](udp-congestion.md)
- [Delay that is not ours, and frames that are only late](udp-delay-and-reordering.md)
- [Supplying a wire: slow holders, fast paths and several senders](wire-supply.md)

## Budgets and mirrors

- [One meter for each link](budgets.md)
- [One protocol on a metered wire](metered-wires.md)
- [Advances on a budget's refill](advances.md)
- [Only elapsed time refills a budget](only-elapsed-time-refills.md)
- [Short contacts on spent budgets](short-contacts-on-spent-budgets.md)
- [Mirrors: delivery over HTTPS](mirrors.md)
- [A mirror's writer does urgent work first](mirror-writers.md)
- [The HTTP client, read against RFC 9110 and curl](http-client.md)
- [One ledger for a budget](ledger.md)

## One-way beams

- [What a one-way beam carries](one-way-schedule.md)
- [Cycles, shares, and where a beam's seconds go](beam-cycles.md)
- [Sharing a beam by the waiting that it saves](beam-shares.md)
- [A beam by the frame, in one order of priority](beam-priorities.md)
- [Revocations have their shares first](beam-revocations-first.md)
- [A beam ranks whole units](beam-units.md)
- [Long heartbeats on a lossy beam](beam-heartbeats.md)
- [One fountain for a beam of many classes](beam-fountain.md)
- [A fountain's table as revisions](beam-table-revisions.md)
- [Sharing a beam between a fountain and earlier listeners](beam-earlier-listeners.md)
- [A revocation rides on the stragglers' frames](riders.md)
- [Capsules on a beam of many classes](beam-capsules.md)
- [What holders and beams cannot do](limits-of-holders-and-beams.md)

## Shared radios

- [Rebuilding the two-way relay](relay.md)
- [Who speaks on a shared channel, when hints can be forged](sharing-a-channel.md)
- [One governor for the airtime of a shared link](governor.md)
- [The governor in real daemons, and under floods](governed-daemons.md)
- [Measuring a shared radio in the core](measuring-the-radio.md)
- [Bounding the chatter of a crowd](chatter.md)
- [Short queues on multicast and KISS, and modems that speak neither](slow-queues.md)
- [The newest revocation first, on a slow radio](slow-radio-revocations.md)
- [A liar that the holder cannot hear](hidden-liar.md)
- [Hidden senders, and bulk across a wide yard](hidden-senders.md)
- [Searching for the worst liar](worst-liar.md)
- [Fuzzing the parsers](fuzzing.md)
- [A revocation at a yard's edge](yard-edge.md)
- [Sending 8 MB to 1,000 trucks](bulk.md)
- [Bulk at a busy gate](busy-gates.md)
- [A pipeline of blocks across a radio's hops, which lost](pipeline.md)

## Checking the promises

- [The explorer: a storm, then a calm](explorer.md)
- [Exploring histories apart from links](history-explorer.md)
- [Checking the promises from outside](checking-promises.md)
- [Checking the issuer's history from outside](checking-the-issuer.md)
- [What readers who wrote none of it found](independent-check.md)
- [A newcomer's trial of 0.3.0](a-newcomers-trial.md)
- [Does a test fail when a defence is taken out?](defences.md)
- [Taking back the checkers' excuses](stricter-checkers.md)
- [Checks that asked less](checks-that-asked-less.md)
- [The promises, and how each is checked](the-promises.md)
- [The promises of 0.3.0, checked from outside](promises-checked-from-outside.md)

## The simulator

- [Making the lab tell the truth](real-radios.md)
- [A limit for any scenario, and fleets to hold against it](ideal-relay.md)
- [The baseline](baseline.md)
- [The survey's slow fleets](slow-fleets.md)
- [Simulating the whole fleet's day](the-whole-day.md)
- [How virtual time is made parallel](parallel-virtual-time.md)
- [Where the simulator's memory went](simulator-memory.md)
- [The default day is one long chain of busy yards](one-busy-yard.md)
- [Simulating a flooded yard](a-busy-yard-on-many-threads.md)
- [What a junk frame costs the simulator](cost-of-junk.md)

## Measurements at scale

- [Measuring release 0.3.0](measuring-release-0-3.md)
- [Where the time goes](where-the-time-goes.md)
- [Measuring a gateway with a million trucks](measuring-a-million.md)
- [A million real nodes behind four gateways](a-million-real-nodes.md)
- [A week of bundles on real daemons](a-week-of-bundles.md)
- [Real daemons in the fleet](daemons-in-the-fleet.md)
- [What broke when the real fleet grew](real-fleet-at-scale.md)
- [The whole fleet on 200 machines](two-hundred-machines.md)
- [The fleet on 1,000 machines](a-thousand-machines.md)
- [How devices are placed on hosts](placing-devices.md)
- [Who arbitrates a channel that spans hosts](channels-across-hosts.md)
- [Why nearly idle hosts were late](late-hosts.md)
- [What an overloaded host does to a run](overloaded-hosts.md)
- [Two oddities at scale](two-oddities-at-scale.md)
- [Figures of the real programs](figures-of-the-real-programs.md)
- [The simulator's figures for 0.3.0](figures-of-the-simulator.md)
- [The figures of format 1](figures-of-format-1.md)
- [The whole fleet's day with the first relay](whole-day-format-1.md)
- [What the fixes cost in speed](cost-of-the-fixes.md)
- [The whole job at once](the-whole-job.md)
- [The whole job at full size](the-whole-job-at-full-size.md)

## The code's structure

- [Layers that the compiler enforces](layers.md)
- [Splitting a node's state](node-structure.md)
- [Taking the memo out of the shipped interface](memo-out-of-sight.md)
- [What stands twice, and why](what-stands-twice.md)
- [One word for one thing, and a short changelog](one-word-for-one-thing.md)
- [Work that was left out](work-that-was-left-out.md)

## Inside other programs

- [A device inside a C program](c-library.md)
- [A receiver for microcontrollers](small-receiver.md)
