# `issuer status` passed with a page of the log unread

Script: `status_passes_with_an_unread_page`.

- **Found by** a model that read the code.
- **How it showed.** The bucket failed each request for a page. `issuer log` failed, and `issuer status` passed in silence.
- **Cause.** An unreadable page excuses missing lines, and status ignored `OwnLog::failure`.
- **Fix.** That failure is one of its alarms.
- **Test.** The script.
- **Cost.** Status fails for as long as the page does.
