# A restarted OPA raised a false alarm

- **Script:** `restarted_opa_raises_false_alarm`
- **Found by:** A model that tested the fixes to floors and beams.
- **How it showed:** OPA was stopped in a long poll, and took a retirement when it started again. `--max-age` failed for another minute.
- **Cause:** The stopped OPA's request was still held. With the new one's first, it counted as [a refusal](restart-of-opa-ended-the-alarm.md).
- **Fix:** A request from before the retirement raises the alarm, but adds nothing to the number of requests that end it.
- **Test:** The script, which needs a real OPA.
- **Cost:** None known.
