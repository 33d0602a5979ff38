# A conflict outlasted its remedy

Found by the history explorer, in five of 6,500 seeds. None was shown on the real programs. There were three causes.

- **The relay's roots were behind** (11000001, 12001541, 12001655). The operator rotated and published, and the issuer then took in what its relay had heard,
  before the relay had the new root. It judged by the relay's roots, under which the new decision did not verify, so an old key's release was not seen to be overruled.
  It now asks that by its own roots.
- **A delegate judged a class that it could not sign** (11000451). It had heard a release dated 49 years ahead, which the rebuilt issuer never heard. That one won
  there, and only a publication could have ended the conflict. A delegate now reports conflicts only in classes that it may sign or has signed.
- **The check was wrong** (12002656). It did not count a suspected theft as an alarm, although `issuer status` fails on one.

**A guess that was half right.** The first three were put down to the issuer's dropping a replaced key's release while a class has no history, and admitting it later. Then, the release
was overruled and should have changed nothing. Once a plain rotation stopped overruling revocations, the drop did harm: in seed 22001231 a routine publication was acknowledged that a
device with the dropped revocation refused. So a release that is or includes an urgent one now adds its class, unless its key was revoked. The class is reported, a routine publication is refused,
and an urgent one names the release. Naming dropped releases without reporting them would have replaced a revocation that nobody was shown. The price is that a key which was only rotated away
can make up urgent classes, until `issuer revoke`.

**Test.** The seeds, and two short histories, in `driftcast-lab/tests/lab/histories.rs`. The last test in the issuer's `ancestry.rs`. The explorer no longer settles for a delegate.

**Cost.** A delegate that is the only one to hear both sides of a conflict in another's class raises no alarm. Its node passes them on as any other does.
