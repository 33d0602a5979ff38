# Moving a date gave a staged bundle to everyone

Script: `moving_a_date_widens_the_stage`.

- **Found by** a model that tested rollouts.
- **How it showed.** A bundle for one group was published again with another date, and a truck outside the group ran it.
- **Cause.** A missing `--stage` always meant everyone.
- **Fix.** For the bundle that is staged already, it means the present stage.
- **Test.** The script.
- **Cost.** To widen it and move the date at once, give `--stage 100%`.
