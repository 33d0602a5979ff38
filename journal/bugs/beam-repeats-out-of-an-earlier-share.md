# A beam repeated a revocation out of an earlier one's share

Script: `first_start_opens_one_share_for_two`, with `SIZE=8000 --control`. A Rust test has replaced it.

- **Found by** a model that tested other fixes. Keeping each share from older versions caused it.
- **How it showed.** A spent beam with a budget of 1 MB got two revocations of 8 KB. The earlier never arrived.
- **Cause.** The meter pays for every urgent frame out of the recent share first. The newest revocation took half of that, and then had all of its own.
- **Fix.** The carousel knows whom a frame is for. It keeps each earlier revocation twice its bytes and a few frames of the recent share, and
  what the newest has taken of that comes back out of the newest's own.
- **Tried.** On paper, keeping the whole recent share from the newest. A revocation of 100 bytes would then hold 35 KB that one of 20 KB after it needs.
- **What remains.** A revocation has no claim until its payload has reached the beam. One that needs more than its share does not arrive: at
  1 MB, the second share pays for 11 KB in frames of 256 bytes, and not for 14 KB.
- **Test.** `a_beam_keeps_each_of_several_...` and `a_beam_lends_a_revocation_...` in `driftcast-core/tests/core/reserves.rs`.
- **Cost.** The newest revocation has fewer repeats, but never less than its own share.
