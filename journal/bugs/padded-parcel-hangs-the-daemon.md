# A padded parcel hung the daemon

Script: `padded_parcel_hangs_the_daemon`.

- **Found by** a model that tested links.
- **How it showed.** 65,000 empty payloads in a genuine parcel cost the relaying thread over 20 s.
- **Cause.** Every plan hashed every offer for every payload.
- **Fix.** Offers that no known release names, and copies of one, are dropped before the releases are rated.
- **Test.** The script.
