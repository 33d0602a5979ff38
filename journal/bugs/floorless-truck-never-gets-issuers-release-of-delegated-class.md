# A truck without its floor never got the issuer's release of a delegated class

Script: `floorless_truck_never_gets_issuers_release_of_delegated_class`.

- **Found by** a model that tested the issuer.
- **How it showed.** The class stayed `waiting`, with every daemon running.
- **Cause.** A delegate listed a class only while its own release was the newest, and with nothing to list it signed no heartbeat.
- **Fix.** It then lists the highest version that it knows as a bound, under the id that the issuer uses for its own. The device takes a release that reaches every bound.
- **Test.** The script, and `a_delegate_that_has_heard_the_issuers_revocation_vouches_for_it_and_for_nothing_older`.
- **Not built.** An ordinary listing would serve earlier devices too. But devices remember it as the delegate's word, so a thief's version would outlast the revocation of the stolen key.
- **Cost.** Such a delegate now sends its heartbeat. One that may have forgotten a release, as in a new directory, still says nothing of the class.
