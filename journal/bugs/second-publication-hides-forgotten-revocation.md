# A second publication hides a forgotten revocation

Script: `second_publication_hides_forgotten_revocation`. **Open.**

- **Found by** a model that tested the [report of displaced revocations](forgotten-revocation-undone-in-silence.md).
- **How it shows.** A restored issuer publishes with `--unheard`, and once more before it reaches a gateway. The gateway drops the forgotten
  revocation, and `issuer status` passes.
- **Cause.** A release names only its parents, so `Place::overlooks` cannot tell what an earlier one left out. `Class::note_displaced` also drops
  its saved statement at the next activation.
- **Why it is open.** No fix was tried. It changes what devices keep and send, and there was no time left to test that.
