# An unreadable page silenced the alarm about the log

Script: `unreadable_page_silences_the_tamper_alarm`.

- **Found by** a model that tested the fixes to approvals.
- **How it showed.** With a line deleted, and a folder in the place of a made-up page, `issuer status` passed.
- **Cause.** The fix for [a lost page](lost-page-silences-the-tamper-alarm.md) took any failed read for a page out of reach, even one on the issuer's own disk.
- **Fix.** Only a shared store that cannot be asked puts a page out of reach.
- **Test.** The script.
- **Cost.** A disk that cannot read either copy of a page fails `issuer status` until it can.
