# OPA kept a retired bundle's data once it had loaded another class

Script of what is still open: `data_from_before_upgrade_stays_in_opa`.

- **Found by** a model that fixed [the order of a retirement](opa-retirement-guessed.md).
- **How it showed.** A bundle without roots, a successor with roots, a second class, and the first one's retirement: its permits stayed.
- **Cause.** Only a claim on everything removed such data, and OPA refuses that beside any other bundle.
- **Fix.** The API notes the keys of each bundle without roots. A retirement claims those, going deeper where another class has a root
  among them. The claim on everything follows, as before.
- **Tried.** Still open: data from a bundle that only an earlier release served. The device has no record of its keys, and sees the same
  requests from an OPA that never had it. Only the claim on everything could help, and that would wipe what every upgraded OPA was given
  by its own API. Beside another bundle, keys in YAML or past the limits stay too, as do all if one overlaps a bundle of another server.
- **Test.** `opa_drops_what_a_bundle_without_roots_left_...` in `driftcast/tests/services/`, with the real OPA.
- **Cost.** A background thread parses each new bundle without roots once. Its keys take a file in `DATA/opa`.
