# A brief 404 barred a revocation for three polls

Script: `brief_404_bars_revocation_for_three_polls`.

- **Found by** a model that tested mirrors.
- **How it showed.** Three seconds of 404 delayed a revocation by 901 s at `poll=5m`.
- **Cause.** Three refusals, which came within half a second, barred the payload even if it was the only route.
- **Fix.** They only open the dearer routes. The payload keeps [its tries](one-failed-request-puts-revocation-last.md). The script's
  revocation takes 6 s.
- **Test.** The script.
- **Cost.** A file that never comes is asked for once in each `poll`, where it was once in three.
