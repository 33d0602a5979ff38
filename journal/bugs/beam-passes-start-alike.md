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

## It came back when minting was slow

- **How it showed.** The script failed now and then on a busy machine. A listener usually needs about 10 of its 30 passes.
- **Cause.** A lane can take no turn until its symbols are minted. If one was minted long before the others, its turns moved the queue's time past all their
  debts. They were then all due at once, and ties again went by weight and order.
- **Fix.** On a new beam, a lane's debt counts from when its first symbols are ready. Nothing changes if they come before the first turn.
- **Not built.** Breaking ties by the debts would still put every heavier lane first. Waiting for all mints would let one large payload silence the beam.
- **Test.** `short_passes_bring_every_class_although_each_starts_with_slow_minting`. Without the fix, its listener lacks 8 of 16 classes after 20 passes.

These runs shared 32 cores with load averages of up to 780. Release 3f2bd40 has the same queue, and I did not find why it shows the fault so much less.

| Program | Runs | Needed 20 passes or more | Failed |
|---|---|---|---|
| 3f2bd40 | 66 | 1 | 0 |
| Before the fix | 102 | 18 | 8 |
| After it | 78 | 1 | 0 |
