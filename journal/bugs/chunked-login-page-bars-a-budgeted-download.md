# A chunked login page barred a budgeted download

Script: `chunked_login_page_bars_a_budgeted_download`.

- **Found by** a model that tried to break the fixes to mirrors.
- **How it showed.** After 17 minutes of a login page, a revocation did not resume.
- **Cause.** The [first fix](one-login-page-ends-a-budgeted-download.md) told a page from a file by its length, and a chunked page states
  none.
- **Fix.** An answer counts as the whole file only once its first record has passed its check.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
