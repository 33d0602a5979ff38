# A newcomer on a beam starts again when the checkpoint moves (open)

Script: `beam_newcomer_starts_again`.

- **Found by** the model that built the [patch log](../one-stream.md), and shown on the real programs by one that fixed beams.
- **How it showed.** A beam of 32 kbit/s carried a list of 300 KB in 95 s. With two edits a second, the checkpoint moved about twice a minute,
  and a new truck had no version after ten minutes.
- **Cause.** A beam sends only the newest release's checkpoint. A listener can go on from a former one, but nobody sends it the rest.
- **Tried.** The beam went on with one replaced checkpoint for each class, until it had sent 1.7 times its length, beside the newest. In the core's
  rig, a listener that had heard that checkpoint from its start finished in the third minute. One that came three minutes late had nothing ten
  minutes later, with or without a floor for the former checkpoint. The script failed without that floor, and held with it in one run, after 472 s. But its truck
  listens from the start, so that would only hide the bug.
- **Why it failed.** A listener keeps only the former checkpoint of which it has most, and drops the others (`Room::admit_former`). That is seldom
  the one that the beam has chosen. I had guessed that the share was too small.
- **Left to try.** The same, with a listener that also keeps a former checkpoint while its symbols still come. That changes how every device
  gives out its room.
