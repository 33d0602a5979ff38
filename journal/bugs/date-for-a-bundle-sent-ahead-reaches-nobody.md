# A date for a bundle that was sent ahead reached nobody

Script: `date_for_a_bundle_sent_ahead_reaches_nobody`.

- **Found by** a model that tested the fixes to the issuer.
- **How it showed.** `--stage 0%` and then `--not-before` both succeeded, and no truck activated the bundle.
- **Cause.** [A new date keeps the stage](moving-a-date-widens-the-stage.md), and did so even if that was empty.
- **Fix.** The first date of a bundle that is staged for nobody is for everyone. Moving a date still keeps any stage.
- **Test.** The script.
- **Cost.** None.
