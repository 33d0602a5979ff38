# A gateway passed a dispute on only once

Script: `gateway_passes_a_dispute_on_only_once`.

- **Found by** a model that tested devices.
- **How it showed.** A truck reported a forgotten revocation while the issuer's daemon was restarting, and no conflict was ever raised.
- **Cause.** The gateway sent a rival on once, and dropped the truck's repeats as known.
- **Fix.** Each node but the issuer's repeats its rivals as it does its displaced releases: after the first, second and fourth heartbeat, and so on to every 16th. Passing on the truck's repeats would fail once the truck had left.
- **Test.** The script.
- **Cost.** One statement for each disputed class every 16 heartbeats on each two-way link, until the class is published again.
