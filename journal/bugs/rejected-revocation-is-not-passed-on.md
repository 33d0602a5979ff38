# A gateway did not pass on a revocation that its check rejected

- **Found by** a model that tested fixes to beams, by reading. One that fixed beams showed it on the real programs.
- **How it showed.** A gateway with `--check bans=false` held a revocation, and then heard of a later release that it could not get. Three trucks had nothing
  after a minute of its beam, a minute of its wire, and its export. Without the check all three had the revocation in seconds.
- **Cause.** A device that takes a class passed on only the newest release and the active one.
- **Fix.** `Class::stand_in` now also covers an in-between release that is held. An advert is answered with both that and the active release,
  since the asker may have the same check.
- **Test.** `stand_ins::a_gateway_passes_on_a_revocation_that_its_check_rejects`, which failed without the fix.
- **Cost.** Such a gateway's beam carries one more release.
