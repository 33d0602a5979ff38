# A rejected successor hid a revocation on wires and radios

Script: `rejected_successor_hides_revocation_behind_gateway`, and `rejected_successor_hides_revocation_on_radio`.

- **Found by** a model that tested mirrors.
- **How it showed.** A truck's check rejected a small routine release. Its gateway held the revocation before that, and never offered it.
- **Cause.** Only a request for a long successor drew the shortcut.
- **Fix.** A device that has rejected the newest release, or has no room for it, gives that version as the `fallback` in its advert.
  A holder answers with the shortcut. Answering every advert so would have cost airtime in every revocation that has a successor.
- **Test.** The scripts.
- **Fixed later.** A gateway that [never had the revocation's own release](gateway-that-missed-a-revocation-has-no-shortcut.md).
- **What failed.** The advert alone mended only radios, since a rejection made no report due on a wire. It does now.
- **Cost.** Such a truck goes on asking, ever less often, while its peer has no shortcut.
