# A heartbeat waits for every machine that may sign alone

## The problem

Machine B loses the bucket and revokes with `--without-store`. Machine A still has the bucket, and went on telling its trucks each minute
that the revoked version was the newest (`others_confirm_revoked_version`). One partition was enough, with default settings, and
`--max-age` passed on those trucks.

`outage-revocations.md` called this impossible to fix, because A cannot tell that run from one in which B is switched off. That is true, and it
proves only a cost. "Unconfirmed" is a true answer in both runs, and "confirmed" is true in only one.

## The trade-off

A second machine used to make confirmations more available. It now makes them less so: when any standby crashes, nobody confirms
until it is back or an operator dismisses it. We pay that because the two failures are unequal. A missing confirmation is loud,
grows by one second a second, and blocks no release. A false one is silent, and hides exactly the revocation that was too urgent to wait.

What else stops with the heartbeats is what stops in an outage of the bucket. A truck that has lost its floor waits, which is right,
since it might otherwise take the revoked bundle. A truck without a clock gets a scheduled bundle only by the plain release that follows the date.

Three things keep the price low. A daemon that is stopped leaves the roll. `issuer dismiss` takes off a dead one. `--never-alone` keeps a
machine off it, and a fleet that gives it to every machine has the old trade-off back.

## How A learns that B has signed nothing

| Option | Error of a confirmation | Requests for each machine | Why not |
|---|---|---|---|
| B renews a lease, and A confirms while it runs | the lease's length | one write for each renewal: $1.30 a month at 10 s, and $13 at 1 s | the script allows 2 s, and any error is a wrong answer |
| The same, and a new signed field says "as of" | none on new devices | the same | 0.2.0 skips the field, and believes the heartbeat's date |
| The same, and the heartbeat is dated back to the oldest renewal | the two machines' readings of the bucket's clock | the same | every heartbeat is late by a varying amount, and devices use the dates to judge freshness and their own clocks |
| A calls, and waits for B's answer (chosen) | none | one write for each heartbeat: $0.22 a month | |

Only the last was built, and the prices are computed at $0.005 for a thousand writes.

The call was already there. Every heartbeat commits its counter to the catalog, and every daemon reads the catalog five times a second. So B
sees the new counter, merges its spare into the bucket, and then writes the counter to `answers/ID`. A reads the catalog again and signs, with the date
that it read before the call. B's spare was read after that date, so the listing has all that B had signed by then. No clocks are
compared, and the heartbeat's format is unchanged, so devices of 0.2.0 are protected too.

- **B must read its spare after it has seen the call.** A transaction reads the spare first and the catalog second, so one reading would not do.
- **A call stays open for a minute.** Retrying with a new call would write the catalog every 2 s during a silence. It would also never succeed beside a
  standby whose line needs 13 s for the catalog. A late answer gives a heartbeat with the call's date.
- **During a silence A signs no heartbeat,** and not an empty one. A device counts a delegate's confirmation as of the issuer's heartbeat, whatever that lists.
- **An urgent rollback or halt calls the roll too.** At first it did not, and undid the revocation of a standby that its machine knew to be silent
  (`rollback_beside_a_silent_standby`, found by a model that tested this). It is now refused there without `--unheard`, at a cost of up to 5 s. A published file makes no call.
- **`issuer status` makes a call of its own,** so it names a machine that died a second ago. It fails only where a daemon runs, and warns elsewhere.

## Who is on the roll

A machine is put there by `init`, `move` or `join` if it has the heartbeat key, and by its daemon in any case. Enlisting only daemons
would have been simpler, but then a standby that was joined and not yet started could revoke unseen, as B does in the script. A runner has only the
release key and no daemon, so it holds nothing up.

The roll is in the catalog, so a machine that is cut off knows from its spare whether the others wait for it. 0.2.0 drops the field whenever it
writes. The roll therefore merges like the rest of the state, and the next spare puts it back. The same mends a restored bucket.

A standby also keeps its lane of versions, however many runners have joined since (`silent_machine_shares_a_lane`).

## What no design can fix

**A machine that is off the roll, and revokes alone.** Take a runner, or a machine that stopped in good order.

1. It stays off.
2. It is cut off, and an operator revokes on it.

A sees the same in both runs. We require that A confirms in the first, or every finished CI job would stop the heartbeats. So A confirms in the second,
unless the revocation is refused there, and that may be the only machine left. A flag for it would refuse the first try and prevent nothing. So such a machine signs
an urgent release, and says that the others go on confirming. It refuses a routine one, which can wait.
A truck that has its revocation is protected like any other, since that [needs no roll](given-up-revocations.md#a-vector-without-names).

**Two such machines that revoke within the same 0.64 s** can still share a version, if 32 machines have written since one of them did (`silent_runner_shares_a_lane`).
Three things are wanted of a machine that is cut off:

1. It may revoke, however many others have joined, since it may be the only one left.
2. Its version is below that of any revocation that is made over some time W later, anywhere, and above any that was made over W earlier. A truck refuses a lower version, and it cannot ask the others what they have signed.
3. No other machine picks its version.

By the second, all that revoke at one moment choose among the versions within W of the clock, and there are only so many. A machine's choice cannot depend on whether another is revoking too, since it sees the same either way. So with more machines than that, two
choose alike when both revoke. The bucket can decide which two, and it picks the one that has been silent longest.

The number 32 is our choice of W, and only the existence of such a number is forced. Lanes for good would give up the second wish instead. With a thousand runners over a fleet's life, the newest would sign 20 s ahead or wait that long,
and that grows without end. It would harm every outage on a runner, to spare the case in which two revoke one class in the same second. A collision costs little more than two versions a tick apart do: each side's trucks keep their bundle until the machines meet,
the issuer then reports the conflict, and a truck that gives up its side is [disputed](given-up-revocations.md#a-vector-without-names).

**A machine of 0.2.0** neither calls nor answers. A new format of the catalog would stop it confirming, and revoking too. The promise holds from the
moment at which the last machine is upgraded.

**A new release confirms itself.** A routine release that A publishes during the silence is as fresh as its date, although B's revocation will beat it
in the conflict. Publishing must go on, and that conflict is reported.

**A second reading,** by a model that wrote none of this, agrees with both proofs, with one limit. The second shows that two such machines can share a version. It does not show that a truck which misses one of their releases must then look healthy.
That follows from naming a signer by its lane. A longer name in each release would end it, at a few bytes for each machine that has ever revoked.

The history explorer gives its machines no names, so none is on a roll there. `tests/issuer/standbys.rs`, `silent_standby_is_named_and_released` and
`bench/promises.py --bucket` run this code.
