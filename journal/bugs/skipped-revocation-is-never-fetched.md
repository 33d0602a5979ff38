# A gateway that skipped a revocation never fetched it

Script: `gateway_that_skipped_a_revocation_never_fetches_it`.

- **Found by** a model that tested gateways and mirrors.
- **How it showed.** A gateway was down while a revocation and then a smaller routine release were published. Its truck's check rejected the routine
  release, and the truck kept the revoked bundle, although the issuer still offered the revocation. It was the same for a new gateway after a
  revocation that was a patch, for a gateway that reads a mirror, and for readers of the gateway's `--serve`.
- **Cause.** The gateway fetches both, and gives the revocation up once the successor is active. `Class::seeks_shortcut` asks only for a
  statement, and only if the bytes can be cut from what is held. Nothing fetches a shortcut's payloads, even when a truck needs them.
- **Fix.** [A call](../shortcuts-across-rotations.md#fetching-the-bytes) makes a holder fetch the statement and the payloads.
- **Test.** The script, and `skipped_revocation_reaches_trucks_by_every_route` for patches, mirrors, a new truck and two gateways in a row.
- **What fell short.** The first version took calls only from adverts and mirrors. By reading, that left out a gateway behind another, so one with guests now calls unasked.
  The second script then failed behind a mirror: its reader gave each statement once for each head, and the gateway had dropped this one. It now gives it once more as routine.
- **Cost.** A gateway fetches each revocation that it skipped, once, as routine data, whether or not a truck needs it.
- **Later.** An unasked call was only for the steps, which `gateways_mirror_lacks_a_skipped_revocations_checkpoint` showed. Radios made none, and a budget paid for none.
  [All three are mended](../shortcuts-across-rotations.md#radios-budgets-and-checkpoints), with tests in `skipped_revocations.rs`.
