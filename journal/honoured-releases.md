# A root that names the releases which stay valid: built and withdrawn

A rotation ends every release of the issuer's old key, and signs only each class's newest again. So a root that travels alone
[stops a revocation](bugs/root-alone-stops-a-revocation-from-spreading.md), and a rotation
[buries one](bugs/rotation-buries-revocation-behind-large-successor.md) behind a large successor.

| Option | Cost | Outcome |
|---|---|---|
| A routine root keeps the old key valid | 3 bytes | Refused. Whoever steals a retired key could sign for ever |
| It keeps that key valid up to a version | 10 bytes | Refused. A thief chooses its versions |
| A device puts off a root until releases of its epoch come | none | Refused. A relay could keep a stolen key valid by withholding them |
| The rotation signs the shortcut again too | a statement and a log line for each class | Mends only the second bug. A holder of the successor would also hear a higher version with a lower decision |
| The root names statements by their hashes | 16 bytes each, and 2 kB at most | Built, and withdrawn before any release |

The list of names mended both bugs. We reasoned that a name covers one statement, so that the old key could sign nothing new that counts.
A model that tested the change then showed five faults in it:

- A rotation [handed on the name of a release that had since been revoked](bugs/rotation-hands-on-a-revoked-release.md).
- Whoever carried a proposal could [swap a name](bugs/altered-proposal-keeps-an-unlogged-release.md), or
  [add a list to a revocation of keys](bugs/altered-revoke-keeps-a-thiefs-release.md).
- A root holder with 3f2bd40 [could not sign](bugs/earlier-holder-cannot-sign-a-rotation.md).
- The longer root [was slow to cross a lossy beam](bugs/long-root-stalls-a-lossy-beam.md).

Our mistake was to check the list on the issuer. A root is valid once its holders have signed it, and they cannot check a hash offline.
Three of the five are wrong answers, and the two bugs are delays. So the list is gone, and both bugs were open again.

The fourth option [has since been built](shortcuts-across-rotations.md).
