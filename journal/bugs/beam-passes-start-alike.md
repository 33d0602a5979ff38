# Every pass of a beam sent the same first classes

Script: `beam_passes_starve_classes`.

- **Found by** a model that tested links.
- **How it showed.** After 30 passes of 20 s, a listener lacked 5 of 16 classes, and had never heard of 4.
- **Cause.** Each `up` made a carousel whose flows were all due at once, and ties went by weight and order. It also began with the
  heartbeat, and with the statement of every urgent class.
- **Fix.** A new carousel gives each flow a random debt, as if it had been running. It announces only the newest urgent statement,
  or else that of its first item, and draws the time of its first heartbeat.
- **Tried.** Keeping the carousel across a `down` was not built: it would not outlast a restart.
- **Test.** `ten_minutes_of_short_passes_bring_every_class` in the core's `tests/core/beams.rs`.
- **Cost.** A new beam's first heartbeat comes after up to 20 times its own airtime.
