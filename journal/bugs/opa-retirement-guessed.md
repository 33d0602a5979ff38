# A retirement went by a guess at what OPA had loaded

Scripts: `retirement_after_rootless_release_is_refused_by_opa`, `retirement_after_unloadable_release_leaves_data`,
`retirement_after_roots_were_added_leaves_data`, `retirement_at_upgrade_leaves_data_in_opa`.

- **Found by** a model that tested the fixes for the clients.
- **How it showed.** After a release that OPA refused, one that added roots, or an upgrade, the data stayed. In the first script the
  rules stayed too, which [the earlier fix](opa-kept-retired-data.md) had caused.
- **Cause.** The last bundle offered was taken for the one loaded, and the plain empty bundle waited for one that OPA may refuse.
- **Fix.** The plain one always comes first, and OPA's ETag says which step is next. The one that claims everything is offered three
  times, unless every bundle of the class is known to have named roots.
- **Tried.** With no note at all it would be simpler, but every retirement would then wipe what OPA was given by its own API.
  It left [data beside another class](opa-kept-data-beside-another-class.md).
- **Test.** The scripts, and `a_retirement_spares_...` in `driftcast/tests/services/`.
- **Cost.** Where the claim is offered, OPA loses the data of its own API, or logs three refusals.
