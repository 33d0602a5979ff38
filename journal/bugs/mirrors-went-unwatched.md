# A mirror's troubles went unseen, and a login page spent the budget

- **Found by:** A model that tested the HTTPS link.
- **How it showed:** A login page of 40 kB cost 311 kB in 35 s, and one of 60 kB overran a budget of 8 kB. A damaged payload file stayed damaged. `issuer status` passed
  while a mirror could not be written.
- **Cause:** Each trusted the far end to have what was asked for. The link stopped reading a foreign page, but the kernel had already accepted all of it.
- **Fix:** A small budget limits TCP's window. After a foreign page each connection has a window of about two packets, until a real file has come. A writer reads a
  few files back each minute. `issuer status` asks the daemon about its mirrors.
- **Tests:** The two on login pages in `mirrors/liars.rs`; `damaged_payloads_and_statements_are_written_again`; `issuer_status_fails_while_a_mirror_cannot_be_written`.
- **Not built:** To pause by what a failure cost. At 1 MB a day, one page would silence the link for four hours, long after the truck had left the hotspot.
- **Cost:** One more handshake after a login page. A mirror of 100 MB is read back in about seven hours.

## A revocation's files waited for all the others

- **Cause:** All files had one turn, at eight files or 256 kB a minute. That takes over ten minutes beyond 80 files or a few MB.
- **Fix:** Each round also reads one of five batches of the revocations' files, the newest first. Statements and each release's newest short
  payload come before long or older payloads. So up to 40 files or about 1.3 MB are read every five minutes, whatever the mirror's size (computed).
  A new release shifts the batches, which can cost a file a turn.
- **Tests:** `the_newest_revocations_damaged_files_do_not_wait_for_the_rest_of_a_large_mirror` damages the newest four of 28 revocations. They are now mended
  in the first round, and some were still damaged after 120 s without the fix (measured). Its first form damaged only one, and passed without the fix.
  The test in `mirror/scrub.rs` checks the turns.
- **Not built:** To read every revocation's files in five minutes. A class includes its last revocation for good, so that could be the whole mirror.
- **Cost:** A round reads up to twice as much.
- **What remained:** Files beyond the five batches still waited for the turn of all files. [Their stamps and their starts](../mirror-writers.md#reading-back) now show most damage sooner.
