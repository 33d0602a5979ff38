# An image gave a staged bundle to every copy

Script: `image_gives_stage_to_every_clone`.

- **Found by** a model that tested rollouts, and a model that tested the operator's tools.
- **How it showed.** Copies that drew outside the stage, or were in no group, ran the staged bundle.
- **Cause.** `adopt --image` forgot the draw, and kept the staged floor.
- **Fix.** It refuses a floor at a release that is staged for part of the fleet. A copy could not leave that, since no version goes back.
- **Test.** The script.
- **Cost.** A device in a stage cannot serve as an image until the rollout ends.
