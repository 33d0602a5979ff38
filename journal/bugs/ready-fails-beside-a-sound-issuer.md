# `/ready` failed beside a sound issuer

Script: `ready_fails_beside_a_sound_issuer`.

- **Found by** a model that tested the fixes to links.
- **How it showed.** With `nat=10m` and a round trip of 2.5 s, some checks gave 503.
- **Cause.** A check waited only 2 s for the answer to its poll.
- **Fix.** It waits 10 s, as a link does before it takes a peer for silent. Raising the number was not enough: the check held the worker of `/health`, whose
  limit is 5 s. It now waits without one.
- **Test.** The script.
- **Cost.** A check that finds the issuer dead can take 10 s.
