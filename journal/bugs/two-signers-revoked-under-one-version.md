# The issuer and a delegate revoked under one version

Script: `issuer_and_delegate_revoke_under_one_version`.

- **Found by** a model that tested the issuer's history.
- **How it showed.** After one release with a fast date, the delegate's revocation was never sent, and both statuses passed.
- **Cause.** While the last date is in the future, every signer adds exactly 1 to the version. Inventories compare only versions.
- **Fix.** While a delegated class is ahead of the clock, each key has a lane, by its place in the root.
- **Limit.** Two signers whose clocks show the same hundredth of a second still choose one version. Lanes at all times would put their releases out of
  the order in which they were made.
- **Test.** The script.
- **Cost.** Such a release moves the version on by up to 0.32 s.
