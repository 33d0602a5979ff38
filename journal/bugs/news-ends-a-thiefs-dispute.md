# News of the next release ended the alarm on a thief's bundle

Script: `news_of_a_fix_ends_thiefs_dispute`.

- **Found by** a model that tested the links.
- **How it showed.** A truck had a thief's bundle of a delegated class as `disputed`. It heard only the statement of the delegate's next
  release, and `--max-age` passed.
- **Cause.** Any release that was on its way ended a dispute.
- **Fix.** The doubt about a replaced key's bundle lasts for as long as that is active.
- **Test.** The script.
- **Cost.** Such a class shows `disputed`, and not `fetching` or `no-room`, until the new bundle is active.
