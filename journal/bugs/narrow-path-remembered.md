# A narrow path was remembered for ever

Script: `narrow_path_is_remembered_for_ever`.

- **Found by** a model that tested the connectors.
- **How it showed.** After 10 s of a 576-byte hop, a gateway never again sent one truck a symbol of 1,400 bytes.
- **Cause.** A route was looked at only after an error or a change of network, and the kernel announces neither when it forgets a path's
  MTU.
- **Fix.** Narrow routes are looked at again in turn, 128 peers a second.
- **Test.** The script.
- **Cost.** A path that stays narrow starts its peer afresh each time that the kernel forgets.

## Frames that were never full

`narrow_path_is_found_slowly_for_a_row` failed in 8 of 80 runs. I blamed the load, but a capture showed frames of 1,085 to 1,133 bytes on a path that carries 1,000. Only frames that
would not fit the next smaller size, 1,232, counted against the present one. So a release whose symbols happened to fill no frame was sent at a hopeless size for ever.
Each plateau is now judged by the frames that would not fit it. The smallest is judged only from the one above it, so that a run of lost reports cannot shrink frames to 200 bytes.
After that, none of 100 runs failed.
