# An issuer that did not know a secret class published it in clear

Scripts: `rebuilt_issuer_sends_a_secret_in_clear` and `cut_off_machine_sends_a_secret_in_clear`.

- **Found by** a model that followed the runbooks with a secret class.
- **How it showed.** `publish --urgent` without `--secret` succeeded on a rebuilt or cut-off machine, and a device without a key read the bundle.
- **Cause.** "No secret release of this class is known" was read as "the class is public".
- **Fix.** A machine that has a sign of secrets, and may lack the class's releases, asks for `--secret` or `--secret=false`. It does not ask about a class that it knows as public, since that would stop every job that revokes.
- **Test.** The scripts, and `a_machine_that_cannot_tell_whether_a_class_is_secret_asks`.
