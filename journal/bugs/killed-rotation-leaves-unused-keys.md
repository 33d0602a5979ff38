# A killed rotation leaves unused keys

- **Found by** a model that read the issuer's code, and then shown on the real program by the model that tried to fix it.
- **How it showed.** After 29 rotations that were killed at different moments, `ISSUER/keys` had about 20 spare pairs of keys and three `.tmp` files.
  The next rotation, `issuer status` and a publication all worked.
- **Cause.** The keys are saved before the proposal that names them, and a rotation removes only keys that an earlier root listed.
- **The harm, found later** by a model that ran a load with kills: the guide's `join --key release-*.key` matched several files, and failed for good on every runner.
- **Fix.** `join` takes all that the pattern matches. If one of them is in force, it leaves out those that are not. Script: `killed_rotation_stops_a_runner`.
- **Rejected.** Naming a key `release-*` only once its root is in force. A kill between the commit and the rename then leaves no key that matches.
- **Why the files stay.** No root in force lists them, so they sign nothing that a device takes, and no promise is broken. They cannot be told from the keys of
  a proposal whose copy is with the root holders, or of a root that another machine made and this one has not read yet. Removing one of those would lose the fleet's only release key.
