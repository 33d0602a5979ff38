# A revival hid that OPA was empty

Script: `revival_hides_that_opa_is_empty`.

- **Found by** a model that tested a device's clients.
- **How it showed.** OPA loaded a retirement's empty bundle and fell silent. The same list was published again, and `--max-age` passed.
- **Cause.** [The record of what OPA was given](rollback-hides-that-opa-is-behind.md) left out empty bundles.
- **Fix.** It has them too. A bundle that was given before stays in doubt, since the request may be another client's.
- **Test.** The script, and `an_opa_that_has_fetched_the_empty_bundle_is_behind_when_the_one_that_it_last_showed_comes_back`.
- **Cost.** One more small write for each retirement.
