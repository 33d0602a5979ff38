# A start opened a share for only one of two new revocations

Scripts: `stopped_beam_opens_one_share_for_two` and `first_start_opens_one_share_for_two`, also with `V=late`. Rust tests have replaced them.

- **Found by** a model that tested the links, and again by one that tested other fixes. Keeping each share from older versions caused it.
- **How it showed.** A spent beam's gateway imported two revocations while it was stopped. It then sent only the later.
- **Cause.** The saved state had only the sum of the urgent versions. So after a start only the highest counted as news, and its share is closed to lower ones.
- **Tried.** Counting every version above the last that had a share. That failed on a link that had never opened one, and for a delegate's
  revocation that came after a later one.
- **Fix.** The state lists the 64 highest urgent versions with their classes, and a start compares with those.
- **What remains.** A revocation that comes during a stop opens no share if 64 other classes have later ones. The first start after an
  upgrade has no list, and goes by the last share.
- **Test.** `revocations_that_came_while_the_link_was_stopped_...` and `a_state_that_lists_no_versions_...` in `driftcast-core/src/budget/tests.rs`.
- **Cost.** Up to 2.3 KB more of each page of a budget's file, which grows only if the link's own text has over about 1.3 KB. An earlier program takes the file for damaged.
