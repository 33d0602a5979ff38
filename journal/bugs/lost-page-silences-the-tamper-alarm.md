# A lost page silenced the alarm about the log

Script: `lost_page_silences_the_tamper_alarm`.

- **Found by** a model that tested the audit.
- **How it showed.** With a line deleted and a made-up page listed, `issuer log` and `issuer status` passed.
- **Cause.** Any lost page excused every missing line.
- **Fix.** A page that is gone excuses nothing, as in the audit of an export. Excusing only the gap of a real page was weighed, but anyone could
  then hide a line by removing its page. Missing lines are held back only while a page is out of reach.
- **Test.** The script, and `a_page_that_is_gone_raises_the_alarm_...` in `driftcast-issuer/tests/issuer/audit/tampering.rs`.
- **Cost.** A page that is lost by accident fails `issuer status` until it is put back or acknowledged.
