# A machine that was cut off from the bucket advised revoking its keys

- **Found by** a model that checked a record under load, and then shown on the real programs.
- **How it showed.** The machine heard another's release from a gateway. `issuer status` said `suspected theft`, and to run `issuer revoke`, until the bucket was back.
- **Cause.** Its copy of the log lacked the release, and nothing else tells a colleague with the same key from a thief.
- **Fix.** The message now says that another machine may have published it, and how to check.
- **What is left.** The alarm and its metric stay, since a thief may strike during an outage too. Both end when the bucket answers.
- **Test.** Tried on the real programs only.
