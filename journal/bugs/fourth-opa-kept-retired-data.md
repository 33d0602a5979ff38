# The fourth OPA of a device kept a retired class's data

Script: `fourth_opa_keeps_retired_data`.

- **Found by** a model that read how the empty bundles follow one another, and then ran four OPAs.
- **How it showed.** A class without roots was retired. Three OPAs dropped its permits, and the fourth kept them, while `--max-age` passed.
- **Cause.** Three offers with no acceptance between them count as a refusal, and the next empty bundle is then tried. A retirement answers every long poll at once, so the fourth OPA got the plain empty bundle.
  That drops no data of a bundle without roots. By reading, three lost replies did the same to a single OPA.
- **Fix.** An OPA that shows the last bundle without roots can always take the claim on all data, so it is never given the plain one first.
- **What is left.** [An OPA that shows no bundle, or an older one](opas-that-start-together-look-like-one.md), is still judged by that count.
