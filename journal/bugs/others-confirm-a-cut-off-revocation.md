# Other machines confirm what a cut-off one has revoked (open)

Script: `others_confirm_revoked_version`.

- **Found by** reading, and then on the real programs by a model that tested the issuer.
- **How it shows.** B revokes without the bucket. A truck that hears only A gets fresh confirmations of the old version.
- **Why there is no fix.** Nothing reaches A or its truck from B, so this run is the same to them as one in which B is switched off. To
  stay silent here, A would have to sign no heartbeat whenever any holder of the release key is out of reach, and runners are
  never in reach. A lease would make B wait for A's to end, and A renews it through the bucket that B cannot write.
- **What holds.** A stops confirming once it hears the release, from the fleet or the bucket. The threat model states the limit.
- **In the checker.** One run of `bench/promises.py --bucket` broke `urgent_stands` by this. A gateway that held the revocation was
  restored without its floor, while the standby, which had heard nothing, rotated and vouched for the release before it. The gateway had
  that one for 15 s. It kept no record by which to refuse, so the checker now allows this one case, until the machines have merged.
