# A refused copy removed its original's drafts

Script: `refused_copy_breaks_the_originals_publications`.

- **Found by** a model that tested [the lease](../issuer-lease.md). No release had the bug.
- **How it showed.** While `issuer status` kept being refused on a copy of an issuer with `--floor`, 19 of the original's 20 revocations failed.
- **Cause.** The copy has its own lease and names the original's floor. It removed the drafts there before it looked whose the spare is.
- **Fix.** It looks first. If the spare is another's, it takes a plain lock, which removes nothing.
- **Test.** The script.
- **Cost.** Each locking reads one more small file.
