# A unit that only relays a class hid a revocation behind two unfinished releases

Script: `relay_hides_revocation_behind_two_releases`.

- **Found by** a model that tested the links.
- **How it showed.** The unit held a revocation whole, and had begun two later releases. A truck on a two-way link never got it.
- **Cause.** With no active release, the unit offered its latest former one, of which it had only a part.
- **Fix.** It offers the class's [stand-in](relays-beam-drops-held-revocation.md) first.
- **Test.** `stand_ins::its_radio_offers_the_revocation`, which failed without the fix.
- **Cost.** None known. The simulator's gate was not run.
