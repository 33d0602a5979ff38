# A rotation that failed gave up a twin root for good

Script: `failed_abandon_twin_strands_trucks_in_silence`.

- **Found by** a model that tested the fixes for stolen keys.
- **How it showed.** `rotate --abandon-twin` failed for want of signatures. A later `rotate` without the flag stranded the twin's devices, and ended the alarm.
- **Cause.** The choice was committed when the root was proposed.
- **Fix.** It travels with the proposal, and is committed with the root.
- **Test.** `the_next_root_has_the_stamp_...` in the issuer's `tests/twins.rs`, and the script.
- **Cost.** None.
