# A proposal from a machine without the token cannot be submitted

Script: `keyless_proposal_cannot_be_submitted_with_a_token`. This bug is open.

- **Found by** a model that tested sealed approvals.
- **How it shows.** The release key is in a token, and a CI runner with no key proposes. The panel approves, and `submit` refuses the file on every machine. Before approvals were sealed, it went out.
- **Cause.** A token cannot open a sealed part, and only a machine that has the release key can make a [stand-in](../sealed-approvals.md#the-stand-in).
- **A possible fix,** not tried. A rotation could put the stand-in's public key and its voucher in the shared state, where a runner would find them.
