# OPA kept a retired bundle's data

Script: `retirement_leaves_data_in_opa`.

- **Found by** a model that tested the clients.
- **How it showed.** The rules went, and a query on the permits still allowed.
- **Cause.** OPA clears the root `""` only for a bundle that claims it, and the empty bundle claimed nothing.
- **Fix.** The API notes whether the bundle that it gave OPA claims everything. If so, the retirement is an empty bundle that does
  too, and then the plain one.
- **Tried.** An OPA that verifies signatures [refuses any empty bundle](opa-refuses-unsigned-retirement.md).
  A class that an earlier release already retired has no note.
- **Test.** `opa_drops_the_data_...` in `driftcast/tests/services/`, with the real OPA.
- **Cost.** Each new bundle is unpacked once before OPA gets it.
