# An import passed over a later revocation

Script: `import_passes_over_a_later_revocation`.

- **Found by** a model that tested the issuer.
- **How it showed.** A delegate that had missed a rotation revoked, under a lower version than the truck's. The import exited with 0.
- **Cause.** A rival counted as accepted, so nothing asked whether it could take effect.
- **Fix.** An import judges a rival in a class that the device takes as it does a superseded release.
- **Cost.** Such an import exits with 1.
