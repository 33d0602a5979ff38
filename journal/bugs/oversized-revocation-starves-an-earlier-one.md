# An oversized revocation starved an earlier one

Script: `oversized_revocation_starves_an_earlier_one`.

- **Found by** a model that tested the fixes to beams.
- **How it showed.** A revocation of 40 KB, a quarter of an hour old, missed the ten minutes beside a new one of 900 KB.
- **Cause.** Young revocations took 95% of the beam before older ones had anything, even if they could not arrive in time.
- **Fix.** Whatever can arrive in time goes first, young or not. A late revocation also leaves a third of its room to those without a claim.
- **Cost.** The large revocation is slower. One that is over two hours old has only that third, which brings about 50 KB.
