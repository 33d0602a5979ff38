# A large staged bundle made `publish` refuse a revocation

Script: `large_stage_refuses_a_revocation`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** Beside a staged bundle of twenty times the general one's size, the unchanged job and a revocation were refused as truncated.
- **Cause.** [An earlier fix](truncated-file-replaced-staged-bundle.md) compared every file with the larger of the two bundles.
- **Fix.** A file for everyone is compared with the general bundle, or with the staged one if there is no other. A staged or scheduled file is still compared with the larger.
- **Test.** The script.
- **Cost.** A truncated copy of the staged file passes if it is published for everyone and has a tenth of the general bundle's size. `promote` reads no file.
