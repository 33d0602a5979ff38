# The report dropped a thief's class after a revocation of keys

Script: `report_drops_a_thiefs_class_after_revoke`.

- **Found by** a model that tested the fleet's report.
- **How it showed.** Trucks ran a thief's bundle in a class that `issuer revoke` had left disputed. The report did not name the class.
- **Cause.** A gateway listed only classes with a release that its root upholds.
- **Fix.** A gateway names the others too. The report warns of them, of a release whose keys the trust file has replaced, and of a panel's or
  delegate's class with no release.
- **Test.** The script.
- **Cost.** A class that a gateway is set to take, and that was never published, is named too.
