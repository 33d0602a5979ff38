# Old roots spent a metered truck's reserve

- **Found by** reading what the users of other update systems report about devices that come out of store.
- **How it showed.** A truck with 300 kB a day was 75 rotations behind. It got every root, and no revocation of 7 bytes in ten minutes, with 220 kB shown as left.
- **Cause.** The roots and the reports between them took the general bucket, the share and the open part of the reserve. The locked part and the
  [advances](../advances.md) are for a revocation that the device knows it lacks. It can check no release before it has the last root, so it knew of none.
- **Fix.** Each new root gets an advance, as a small change does, so the link does not hold back while the last 24 hours leave room.
  Only the issuer can sign a root, and each is new once, so no peer can draw on this.
- **Wrong guess.** That filling the reserve would do. The truck then held back, and the gateway's pauses between answers doubled: four roots came in 25 s, and ever more slowly.
- **Figures.** The advance alone brought the revocation in 2 s, for 160 kB. Each report drew the next four roots, so some went twice. A peer that pays is now sent one root for each report,
  which makes that 115 kB. A mirror needs 56 kB, and the rest of the difference was not traced.
- **Test.** `old_roots_spend_a_metered_trucks_reserve`.
