# Versions, and an issuer that has lost its memory

## The problem

Devices never go back, so an issuer's mistakes are permanent. Two bundles under one version split the fleet. A version
that is too low is ignored, and one that is too high cannot be followed. An issuer restored from a backup makes these
mistakes unless it can tell that it was restored. It can also do quieter harm: vouch in a heartbeat for a superseded
version, forget that a release was urgent, or append to a patch log that has since grown differently.

These are choices about correctness, so the evidence is failure cases and not timings. Each is a test in
`crates/driftcast-issuer/tests/`.

## What a version is

| option | restored backup | stolen key signs the highest number |
|---|---|---|
| a count of publications | reuses numbers at once | the class is dead |
| the time | safe if the clock is right | the class is dead |
| epoch and time, with a floor outside the directory (chosen) | safe if the clock is right *or* the floor survived | the next epoch outranks it |

The time is in centiseconds, which 40 bits hold until the year 2318. Each class has its own floor. With one floor for
all, adopting a huge version from a delegate's stolen key would have stopped every class.

## The order of writes

Spend the version in the floor, sign, save payloads, replace the catalog, append to the log, mark the floor.

The floor is written twice because one write cannot do both jobs. Written only first, a power cut before the catalog
looks the same as a restored backup, and would cost the fleet a whole download. Written only last, a version could be
signed and then forgotten. With both, the three cases differ: spent but absent from the catalog is an abandoned
attempt; spent and present is finished by the next command; marked but absent is a restored backup.

The tests stop the disk at every operation of an init, a publication and a rotation, with four seeds for what the power
cut then loses.

## What the issuer does when unsure

It takes the choice that costs airtime over the one that could be wrong: no heartbeat for the class, and a next release
that is whole, urgent, and at a log position that no device can hold. With no floor at all, that position comes from
the clock.

A higher release that the relay hears raises the next version, but is not vouched for. The issuer cannot tell its own
forgotten release from a thief's, nor whether a still later one exists. For the same reason `rotate` does not sign that
class again, since it would carry old policy into a new epoch and roll the fleet back. `revoke` does, because there the
operator has said that the other signer is a thief.

## Locking

One lock held for a whole publication is simplest, but an urgent revocation would then wait for a large bundle to be
compressed and coded. So a publication builds without the lock, and builds again under it only if its own class moved
meanwhile.

## What went wrong

- A rotation first spent its new-epoch versions in each class's own floor. The power-cut test found that a rotation cut
  short then blocked all publishing in the old epoch. The rotation's version now has a field of its own.
- The issuer first handed each payload to its relay only once. A relay that heard a thief's release evicted the genuine
  payloads, so the revocation went out with nothing behind it. Tests with real nodes and real processes both caught
  this. Every release is now handed over with all of its payloads.
- Delegated classes were first only skipped while delegated. Writing the test showed that taking a class back would
  make the issuer's old release look current again. A rotation now erases what the floor claims about such classes.
- The floor was first one file, on the reasoning that the catalog is its second copy. The fault explorer showed that
  one flipped bit then counted as a lost floor. There are two copies now.
- A payload's id first covered its bytes but not its root. A key limited to one class could sign another class's id
  with a false root, and devices then refused the genuine symbols. A thief could stall a revocation in the same way.
  Fuzzing missed it; reading the node's planner found it. The id now covers all that a release says of the payload.
- An issuer that heard a root which it had not made went on calling its old-epoch releases current, and a rotation
  would have signed them again over newer policy. Such a class is now `retired`, and is left behind.
- An issuer that had signed too low a version said only "signed elsewhere" once it heard the higher one. It now names
  the version that devices refuse, and the remedy. It does not sign again by itself: the higher release may really be
  the newer one, and two copies of an issuer would outbid each other for ever.

## What is not solved

- A directory restored together with its floor looks intact until the relay hears something newer.
- With no floor and a clock that has gone back, a new version may be lower than the fleet's. The issuer refuses to sign
  if the clock is behind the newest root's date, and otherwise learns of it only by hearing the higher version.

The floor's marks, the order of writes and the rules for an unsure issuer were later replaced: see `issuer-state.md` and
`issuer-doubt.md`.
