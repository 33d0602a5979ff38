# Another fleet's trucks were counted as having the revocation

- **Found by** a model that tried the product as an operator would.
- **How it showed.** Six trucks of another fleet, which also has a class `revocations`, passed a roadside unit. It reported 6 of 6 as current.
- **Cause.** An advert does not name its fleet, and any version at or above the newest one counted. Versions are times, so a fleet that
  published later always counted.
- **Fix.** A higher version counts only if the advert also lists a release that the unit has verified. An advert with a higher version and no
  such release is left out. One with only lower versions counts as behind.
- **Not chosen.** A fleet's tag in each advert costs every beacon 3 bytes or more, and earlier trucks lack it, so this rule would be needed as well.
  Leaving out every advert with no known release would hide the stalest trucks, and so raise the figure.
- **Limits.** Another fleet's truck whose every version is lower counts as behind, so it can lower the figure. Two fleets that publish one class
  within the same 10 ms have the same version.
- **Tests.** `driftcast-core/tests/core/coverage.rs`.
