# A deleted head beside a stray file stayed deleted

Script: `deleted_head_beside_stray_file_stays_deleted`.

- **Found by** a model that tested mirrors.
- **How it showed.** The writer refused its own folder, which had gained a `robots.txt` and lost its head.
- **Cause.** [The same](damaged-head-stops-a-gateway.md): only the head showed that a place was a mirror.
- **Fix.** The same.
- **Test.** The script.
- **Cost.** None is known. It was not timed.
