# A restored issuer's halt undid a forgotten revocation

Script: `restored_issuers_halt_undoes_revocation`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** The truck took the stale general bundle, and heartbeats confirmed it.
- **Cause.** The halt was fully urgent, and any publication ended the doubt about its class.
- **Fix.** The halt gives way as one without the bucket does. Only a fully urgent release ends the doubt.
- **Test.** The script.
- **Cost.** The operator must still publish a file with `--urgent`. See [Old bundles give way](../old-bundles-give-way.md).
