# A device could not serve an active bundle for ten minutes after a full disk

Seed: `driftcast-lab explore --seed 7000708`.

- **Found by** the explorer.
- **How it showed.** A device advertised a class, and answered no request for it, although its disk had room again.
- **Cause.** The class's checkpoint had made way for a revocation. Such a payload was barred for ten minutes, even from being remade.
- **Fix.** The bar on an active bundle's checkpoint ends once no urgent release or retirement is pending.
- **Test.** `an_active_bundle_whose_payload_made_way_...` in `driftcast-core/tests/core/jobs.rs`.
- **Wrong guess.** That a liar was involved. The cut-down fleet has none.
- **Cost.** On a disk that stays full, the checkpoint is remade at once, and not after ten minutes, and then waits for room.
