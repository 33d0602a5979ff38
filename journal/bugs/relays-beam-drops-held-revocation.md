# The beam of a unit that only relays a class dropped the revocation that it held

Script: `relays_beam_drops_held_revocation`.

- **Found by** a model that tested the links.
- **How it showed.** A unit with `--class own` held a revocation of another class. Once it had heard the statement of a later release,
  its beam sent only that statement.
- **Cause.** A beam sent the newest release and the active one, and such a unit has no active one.
- **Fix.** `Class::stand_in` takes the active release's place: the latest former release that is whole, while the newest is not.
- **Test.** `stand_ins::its_beam_sends_the_revocation`, which failed without the fix.
- **Cost.** The beam carries the older release too, as that of a unit that takes the class does. The simulator's gate was not run.
- **Left.** The history could still forget that release. See [the later fix](relay-takes-no-overtaken-revocation.md).
