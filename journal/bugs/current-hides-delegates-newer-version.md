# `current` hid a delegate's newer version

Script: `current_hides_delegates_newer_version`.

- **Found by** a model that tested the issuer.
- **How it showed.** A parcel's heartbeat named a delegate's revocation, and the truck said `current`.
- **Cause.** Status read only the listings of the issuer's own classes.
- **Fix.** Status reads [the saved record](../what-a-device-has-heard.md).
- **Cost.** That of [the saved record](../what-a-device-has-heard.md): a write to the disk for each piece of news.
