# A pulled card was no trouble with the floor

Script: `pulled_floor_card_is_no_floor_trouble`.

- **Found by** a model that tested what a device tells its programs.
- **How it showed.** The floor's card dropped out of a read-only root. `floor_trouble` stayed 0, and the next start withdrew the bundle.
- **Cause.** The flag was set only once a makeshift floor had been written.
- **Fix.** Each read and write of the floor sets it, so it also covers a floor that is gone or is a copy. It now fails `--max-age` too.
- **Cost.** `--max-age` fails on devices on which it used to pass.
