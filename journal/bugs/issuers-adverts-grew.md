# The issuer's adverts grew, and `rush-hour` missed its ceiling

- **Found by** the gate. On seed 1 of `rush-hour`, the routine 2.5 MB had a C99 of 237.7 s, against a ceiling of 220. The revocation's was 0.15 s, as before.
- **How we traced it.** The records of 0.2.0 and of the new code first differ by 56 µs, in a roadside unit's activation. Runs of 1, 30 and 60 s showed that the issuer sent 7 bytes more in each advert.
  Our first two guesses were wrong: a release's new field 84, and the list of taken classes in a guest's report.
- **Cause.** An advert now says which classes its sender does not take, so that the [report](../coverage.md) counts only takers. The issuer takes none, so it paid for that field on every shared link.
- **Fix.** The issuer leaves the field out, and its adverts are those of 0.2.0 again. The price is that it still counts as one passer-by at a unit that hears it.
- **What is left.** Those bytes cannot have cost the trucks 18 s or more. They only changed the order of later random draws, so the case's bulk time varies by that much by chance, and its
  ceiling is not the worst case. [Earlier trials](../slow-fleets.md) saw 232 and 309 s. This fix restores the old run, and does nothing for that spread. Any change to a radio's bytes can bring the miss back.
