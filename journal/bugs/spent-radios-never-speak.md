# Two spent radios never speak

Script: `two_spent_radios_never_speak`. Found by a model that tested links.

- **Showed:** a holder and a truck, each with a spent budget, stayed in range and sent no frame. The truck lacked a revocation.
- **Cause:** a spent radio sent an advert only in answer to one. The test of that change spent one end only.
- **Fix:** one that knows of an urgent version or a later root sends a beacon without its inventory. Pauses double up to 4 minutes, and start again at each new urgent version.
- **Test:** `two_spent_radios_find_each_other_however_long_they_were_apart`.
- **Cost:** 360 short frames a day from upkeep. Two spent radios may wait 4 minutes, so a shorter contact can pass unused.
