# An error printed a token's PIN

Script: none.

- **Found by** a model that tested the operator's tools.
- **How it showed.** `rotate --key 'pkcs11:...pin-value=...'` quoted the URI when the key was no root key, or when the URI was mistyped and taken for a file.
- **Cause.** The argument was shown as a path.
- **Fix.** It is cut off at `pin-value`. A `module-path` that names a directory with one module now needs no `module-name` either.
- **Test.** Two refusals in `driftcast/tests/custody.rs`, and `a_directory_with_one_module_...` in `keys/uri.rs`.
- **Cost.** None.
