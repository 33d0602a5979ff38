# A routine release took a half-sent revocation off the beam

- **Found by** a model that tested the links. c62db97 has it too.
- **How it showed.** A revocation of 10 KB needed 38 s of a 4 kbit/s beam. A routine release of 400 KB followed in the same class after
  5 s. Ten minutes later the listener had neither.
- **Cause.** A beam scheduled only each class's newest release, and the active one of a relay that lacked the newest.
- **Fix.** It also sends the [shortcut](routine-successor-eats-the-reserve.md), by the same test as a two-way link. The shortcut takes over
  [most of](shortcut-starves-its-successor.md) the class's urgency. A beam on which everything has its floor sends none: that would take room from the
  promise to everyone.
- **What failed.** At first a checkpoint that both releases name was sent for each, and had two floors. The revocation was left with a
  seventh of the beam. It is now sent once.
- **What remains.** The shortcut ends when the revocation is 6 h old, since nobody can tell a beam that it is still lacked.
- **Test.** `a_large_routine_release_leaves_the_revocation_before_it_on_the_beam` in `driftcast-core/tests/core/beams.rs`.
- **Cost.** The successor waits as it would beside another class's revocation.
