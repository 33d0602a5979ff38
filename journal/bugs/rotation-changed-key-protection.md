# A rotation changed how the keys are protected

Scripts: `rotation_drops_key_protection`, `rotation_locks_keys_with_root_passphrase`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** After a restore, a rotation wrote plain keys in place of encrypted ones. Given the root key's passphrase, it locked the online keys with that.
- **Cause.** Only the newest root's keys were asked for their protection, and the passphrase was never tried on them.
- **Fix.** A new key inherits from the newest online key on the machine, with the passphrase that opens that key. With none, the command says that the keys are plain.
- **Test.** `a_rotation_keeps_the_passphrase_...` in `driftcast/tests/custody.rs`.
- **Cost.** Without a terminal, two passphrases take `rotate`, `sign` and `accept`.
