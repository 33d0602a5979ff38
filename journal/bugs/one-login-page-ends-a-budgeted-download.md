# One login page ended a budgeted download

Script: `one_login_page_ends_a_budgeted_download`.

- **Found by** a model that tested mirrors.
- **How it showed.** One range got a login page. The truck never asked again, and said that the server ignored ranges.
- **Cause.** Any answer of 200 set that flag, and the flag refused the request that would clear it.
- **Fix.** An answer of another length than the file's says nothing of ranges. After any other, a range is tried again after 30 s, and then
  after four times as long each time.
- **Test.** The script.
- **Cost.** A server that does ignore ranges is tried about six more times on the first day, for a receive window each.
