# An issuer signed a lost panel's class without end

Script: `issuer_signs_a_lost_panels_class_without_end`.

- **Found by** a model that tested the fixes to proposals and dropped panels. No release had the bug.
- **How it showed.** 3f2bd40 rotated and published a panel's class. Each `export` then signed that unapproved bundle again with one key, and `issuer run` did so 95 times in 13 s.
- **Cause.** `Trust::upholds` had stopped counting that release, so it was due to be signed again, and so was each repeat. Only a new decision was checked for a lost panel.
- **Fix.** The check is in `signing::release_key`, which gives the key to decisions and repeats alike.
- **Test.** The script.
- **Cost.** None.
- **Ended** when [programs before 0.2.0 lost their support](../older-programs.md). The script went with it.
