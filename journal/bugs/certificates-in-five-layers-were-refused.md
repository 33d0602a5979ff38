# Certificates in five layers were refused

Script: `certificates_in_five_layers_are_refused`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** Public certificates in tar.gz, base64, tar.gz, base64 and PEM were refused as having over 8 layers.
- **Cause.** Any text with `=10` passes for quoted-printable. That reading is nearly a copy, and cost a layer at each level.
- **Fix.** Such a reading is still searched, but counts as a layer only if it passes for quoted-printable again. So the search still ends.
- **Test.** `text_that_passes_for_quoted_printable_costs_no_layer` in the issuer's `guard/tests.rs`.
- **Cost.** Deeply nested text that was refused is now searched, up to twice for each layer of text.
