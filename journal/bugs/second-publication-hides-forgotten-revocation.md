# A second publication hid a forgotten revocation

Script: `second_publication_hides_forgotten_revocation`.

- **Found by** a model that tested the [report of displaced revocations](forgotten-revocation-undone-in-silence.md).
- **How it showed.** A restored issuer published with `--unheard`, and once more before it reached a gateway. The gateway dropped the forgotten
  revocation, and `issuer status` passed.
- **Cause.** A release named only its parents, so a device could not tell what an earlier one had left out. After 64 more decisions the
  issuer would also have taken the report for an ancestor.
- **Fix.** A class's first release after a restore states a *blind spot*: the versions between the last urgent one that it knew and its own. So
  does each urgent release until the relay has had a neighbour, in case a clock was wrong. Later releases hand on what none of their parents
  knew. A device reports an urgent version in a blind spot, and no gap in the issuer's history hides it.
- **What failed.** I first narrowed each spot by the urgent versions known inside it. The exhaustive check found a forgotten release above the spot
  that included all of it, which left a false conflict. Listing earlier urgent versions in every release would also cover a restore that nobody
  notices, but every fleet would pay for it.
- **Test.** The script, the issuer's `tests/forgotten.rs`, and the exhaustive check.
- **Cost.** About ten bytes for each spot, of at most 8, in the class's releases until the next rotation. Earlier devices skip the field, and report nothing.
- **What is left.** A release under a later root is still not reported against, even a rotation's repeat. The exhaustive check's devices did
  report that, unlike real ones, and now do not.
