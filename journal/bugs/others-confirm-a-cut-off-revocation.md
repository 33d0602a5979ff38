# Other machines confirm what a cut-off one has revoked (open)

Script: `others_confirm_revoked_version`.

- **Found by** reading, and then on the real programs by a model that tested the issuer.
- **How it shows.** B revokes without the bucket. A truck that hears only A gets fresh confirmations of the old version.
- **Why there is no fix.** Nothing reaches A or its truck from B, so this run is the same to them as one in which B is switched off. To
  stay silent here, A would have to sign no heartbeat whenever any holder of the release key is out of reach, and runners are
  never in reach. A lease would make B wait for A's to end, and A renews it through the bucket that B cannot write.
- **What holds.** A stops confirming once it hears the release, from the fleet or the bucket. The threat model states the limit.
